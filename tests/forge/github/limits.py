"""GitHub's published limits, as the stand-in enforces them on the App."""

import math
from collections import Counter, defaultdict

from tests.forge.github.model import Clock
from tests.forge.github.rest import Refusal

HOUR = 3600
SECONDARY = "You have exceeded a secondary rate limit"


class Limits:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.quota, self.pushes_a_minute = 5000, 6
        self.used: Counter[str] = Counter()
        self.resets: dict[str, int] = {}
        # The most of each quota that was used in any of its hours.
        self.peak: Counter[str] = Counter()
        self.times: defaultdict[str, list[float]] = defaultdict(list)
        # Each time that the gate went past a limit, or called when it had been told to wait.
        self.breaches: list[str] = []
        self._quiet: tuple[float, float] = (0, 0)
        self._next_refusal = 0

    def slow_down(self, seconds: int) -> None:
        """Refuses the next call, as GitHub may at any time."""
        self._next_refusal = seconds

    def headers(self, resource: str) -> dict[str, str]:
        if self._clock.now() >= self.resets.get(resource, 0):
            self.used[resource], self.resets[resource] = 0, int(self._clock.now()) + HOUR
        figures = {
            "limit": self.quota,
            "used": self.used[resource],
            "remaining": max(0, self.quota - self.used[resource]),
            "reset": self.resets[resource],
            "resource": resource,
        }
        return {f"x-ratelimit-{name}": str(value) for name, value in figures.items()}

    def admit(self, resource: str, method: str, endpoint: str) -> None:
        """GitHub does not say whether a check run is a created item, so here it is one."""
        now = self._clock.now()
        if self._next_refusal:
            self._quiet, self._next_refusal = (now, now + self._next_refusal), 0
        if now < self._quiet[1]:
            # Calls that were already on their way are no breach.
            self.breaches += [f"{endpoint} despite retry-after"] * (now > self._quiet[0] + 1)
            raise Refusal(403, SECONDARY, retry_after=math.ceil(self._quiet[1] - now))
        if self.headers(resource)["x-ratelimit-remaining"] == "0":
            raise Refusal(403, "API rate limit exceeded for installation")
        writes = resource == "core" and method != "GET"
        self._count(f"{method} {endpoint}", (60, 900 // (5 if writes else 1)))
        if writes and method == "POST":
            self._count("created", (60, 80), (HOUR, 500))

    def spend(self, resource: str, points: int) -> None:
        self.used[resource] += points
        self.peak[resource] = max(self.peak[resource], self.used[resource])

    def push(self) -> None:
        self._count("push", (60, self.pushes_a_minute))

    def most_within(self, what: str, seconds: float) -> int:
        times = self.times[what]
        return max((sum(start <= each < start + seconds for each in times) for start in times), default=0)

    def _count(self, what: str, *limits: tuple[float, int]) -> None:
        now = self._clock.now()
        for seconds, most in limits:
            if len(times := self.times[what]) >= most and times[-most] > now - seconds:
                self.breaches.append(f"over {most} of {what} in {seconds} s")
                raise Refusal(429, SECONDARY, retry_after=math.ceil(times[-most] + seconds - now))
        self.times[what].append(now)
