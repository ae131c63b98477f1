"""Plays the clients' stories against a gate, reads along, and waits for the queue to drain."""

import random
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from verification import stories
from verification.client import Client
from verification.origin import Origin
from verification.sequels import SEQUELS
from verification.tape import FORMAT, Tape, now
from verification.wire import UNSETTLED, Gate, JobReports

READERS = 6
# Pairs that only a job which selects by diff can miss.
RENAMES = 6
# The gate sweeps the pins of ended changes in its own time.
SWEEP_SECONDS = 30


def schedule(options) -> list:
    """(second, story) for the whole run, from the seed alone."""
    dice = random.Random(options.seed)
    everyday, weights, _ = zip(*stories.EVERYDAY, strict=True)
    changes_per_story = sum(weight * size for _, weight, size in stories.EVERYDAY) / sum(weights)
    plan = [(share * options.duration, story) for story, share in stories.RARE]
    second = 0.0
    while (second := second + dice.expovariate(options.rate / changes_per_story)) < options.duration:
        plan.append((second, dice.choices(everyday, weights)[0]))
    if options.selective:
        plan += [(dice.uniform(0, options.duration), stories.rename) for _ in range(RENAMES)]
    plan += [(dice.uniform(0, options.duration), story) for story in SEQUELS * options.sequels]
    plan += [(dice.uniform(0, options.duration), stories.forbidden_file) for _ in range(options.refused)]
    plan += [(dice.uniform(0, options.duration), stories.aimed_at) for _ in range(options.aimed)]
    plan = [(second, story) for second, story in plan if story.__name__ not in options.without]
    return sorted(plan, key=lambda entry: entry[0])


class Recorder:
    def __init__(self, options) -> None:
        options.out.mkdir(parents=True, exist_ok=True)
        self.options = options
        self.tape = Tape(options.out)
        self.origin = Origin(options.origin, self.tape, options.branch)
        self.deadline = now() + options.duration + options.drain
        self.gate = Gate(options.api.split(","), options.tokens_dir, options.ca, self.tape, self.deadline)
        self.reports = JobReports(options.listen, self.tape)
        self.acknowledged: set[int] = set()
        self.ended: set[int] = set()
        self.builds = [1]
        self.stop = threading.Event()
        self.upgraded = threading.Event()
        self.upgraded.set()

    def run(self, *beside) -> None:
        """Each of `beside` is called in a thread while the stories play."""
        settings = (
            "seed",
            "duration",
            "rate",
            "job_seconds",
            "job_timeout",
            "shards",
            "merge_method",
            "branch",
            "selective",
            "runs_all_tests",
            "named_tests",
            "ci",
        )
        chosen = {name: getattr(self.options, name) for name in settings}
        chosen["min_workers"] = self.options.min_workers or self.options.shards
        self.tape.write("start", format=FORMAT, root=self.origin.main(), **chosen)
        self.spawn(self.reports.serve_forever)
        self.spawn(self.origin.watch, self.stop)
        self.spawn(self.origin.watch_pins, self.stop)
        for _ in range(READERS):
            self.spawn(self.read_along)
        self.spawn(self.read_new_builds)
        if self.options.selective:
            self.spawn(self.watch_failures)
        for number in range(len(self.gate.urls)):
            self.spawn(self.watch_status, number)
        try:
            self.play([self.spawn(each) for each in beside])
            self.drain()
            self.read_everything()
        finally:
            self.stop.set()
            self.origin.save(self.options.out)
            self.tape.close()

    def spawn(self, target, *args) -> threading.Thread:
        """A thread that dies leaves a hole in the record, so that goes on the record too."""

        def watched() -> None:
            try:
                target(*args)
            except Exception:
                self.tape.write("crash", story=target.__name__, error=traceback.format_exc())

        thread = threading.Thread(target=watched, daemon=True)
        thread.start()
        return thread

    def play(self, threads: list[threading.Thread]) -> None:
        start = now()
        for number, (second, story) in enumerate(schedule(self.options)):
            time.sleep(max(0, start + second - now()))
            threads.append(self.spawn(self.tell, story, f"s{number}"))
        for thread in threads:
            thread.join()

    def tell(self, story, name: str) -> None:
        client = Client(name, self)
        if story in stories.SINCE_0_2 or story in SEQUELS:
            self.upgraded.wait(self.deadline - now())
        story(client)
        client.tidy()

    def watch_status(self, number: int) -> None:
        """One for each coordinator, so that a silent one hides no pause."""
        while not self.stop.wait(0.5):
            self.gate.once("GET", "/v1/status", timeout=3, url=self.gate.urls[number])

    def read_new_builds(self) -> None:
        """Reads each chain build as soon as it runs, since a restore may lose it."""
        read: set[int] = set()
        while not self.stop.wait(0.1):
            for build in self.reports.chain_builds.copy() - read:
                if self.gate.once("GET", f"/v1/builds/{build}", timeout=3)[0] in UNSETTLED:
                    break
                read.add(build)

    def watch_failures(self) -> None:
        """Reads each chain build with a failed test until it has ended, to learn when the gate knew."""

        def has_ended(build: int) -> bool:
            status, reply = self.gate.once("GET", f"/v1/builds/{build}", timeout=3)
            return status == 404 or (status == 200 and reply["state"] != "running")

        failing, running = self.reports.failing_chain_builds, []
        with ThreadPoolExecutor(4) as pool:
            while not self.stop.wait(self.options.job_seconds / 10):
                running += [failing.get() for _ in range(failing.qsize())]
                ended = pool.map(has_ended, running)
                running = [build for build, over in zip(running, ended, strict=True) if not over]

    def read_along(self) -> None:
        """Mostly reads the front of the queue, where the verdicts are."""
        while not self.stop.wait(0.1):
            waiting, dice = sorted(self.acknowledged - self.ended), random.random()
            if dice < 0.1 or not waiting:
                self.gate.once("GET", "/v1/status", timeout=3)
            elif dice < 0.25:
                build = random.choice(self.builds[-2000:]) + random.randrange(3)
                self.gate.once("GET", f"/v1/builds/{build}", timeout=3)
            elif dice < 0.35:
                self.read_change(random.choice(list(self.acknowledged)))
            else:
                self.read_change(random.choice(waiting[:12] if dice < 0.85 else waiting))

    def read_change(self, change: int) -> None:
        status, reply = self.gate.once("GET", f"/v1/changes/{change}", timeout=3)
        if status == 200 and reply["state"] != "queued":
            self.ended.add(change)
        if status == 200 and reply["current_build"]:
            self.builds.append(reply["current_build"])

    def drain(self) -> None:
        while now() < self.deadline:
            status, reply = self.gate.once("GET", "/v1/status")
            if status == 200 and reply["leader"] and not (reply["queued"] or reply.get("pending_verdicts")):
                break
            # A frozen coordinator can deliver a copy of the pause long after the resume.
            if status == 200 and stories.PAUSE_REASON in (reply["paused"] or ""):
                self.gate.once("POST", "/v1/resume", {"pause": reply.get("pause_id")})
            time.sleep(1)
        deadline = now() + SWEEP_SECONDS
        while self.origin.held(by_fence=False) and now() < deadline:
            time.sleep(1)

    def read_everything(self) -> None:
        """Every id, acknowledged or not, every deciding build, and every chain build that ran."""

        def read(change: int) -> None:
            status, reply = self.gate.settle("GET", f"/v1/changes/{change}")
            if status == 200:
                self.origin.adopt(reply["commit"])
            if status == 200 and reply["build"]:
                self.gate.settle("GET", f"/v1/builds/{reply['build']}", expect=(200,))

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(read, range(1, max(self.acknowledged, default=0) + 20)))
            paths = [f"/v1/builds/{build}" for build in self.reports.chain_builds.copy()]
            list(pool.map(lambda path: self.gate.settle("GET", path), paths))
