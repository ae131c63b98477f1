"""The record of a verdict by a ladder. Each default is honest, and any other value is a doctoring."""

from dataclasses import dataclass
from typing import Any

from tests.audit.story import WORKERS, Story
from tollgate.audit.evidence import Ran
from tollgate.audit.history import HUNG


@dataclass
class Ladder:
    """The suspect is behind A, which lands meanwhile."""

    story: Story
    # These two are honest either way.
    cause: str = "test"
    has_witnesses: bool = False

    first_holds_it: bool = True
    first_cause: str | None = None
    control: str = "passed"
    control_is_whole: bool = True
    control_holds_a: bool = True
    control_is_early: bool = False
    control_is_of_the_chain: bool = False
    failed_controls: int = 0
    failures: int = 12
    rungs_hold_a: bool = True
    is_on_one_base: bool = True
    sentries: tuple[str, ...] = ("passed",)
    shared_sentries: tuple[str, ...] = ()
    passes_once: bool = False
    whole_sentries: int = 0
    timeouts: int = 2
    second_is_own: bool = True
    is_in_turn: bool = True
    early: str = "passed"
    early_ends_first: bool = True
    early_is_of_main: bool = False
    late_is_the_control: bool = False
    late_begins: str = "after the opening"
    # In seconds. A run takes 100.
    early_after: float = 20
    second_after: float = 20
    first_kind: str = "chain"
    deciding_is_first: bool = False
    deciding_cause: str | None = None
    last: str = "passed"
    last_ends_last: bool = True
    last_holds_a: bool = True
    last_has_subject: bool = True
    last_is_on_a_newer_base: bool = False

    def __post_init__(self) -> None:
        self._now, self._trees = 0.0, dict[int, str]()

    def start(self, *changes: int, **how: Any) -> int:
        story = self.story
        id = story.plan(*changes, **{"purpose": "queue"} | how)
        candidate, files = story.builds[id]
        if candidate not in self._trees:
            self._trees[candidate] = story.tree(files)
            story.record("assembled", candidate=candidate, tree=self._trees[candidate])
        seats = [{"worker": f"{worker}{id}", "machine": worker} for worker in WORKERS]
        story.record("started", build=id, seats=seats[: len(how.get("only", WORKERS))])["at"] = self._now
        return id

    def end(self, id: int, state: str = "passed", cause: str | None = None) -> int:
        story, cause = self.story, self.cause if cause is None else cause
        tree = self._trees[story.builds[id][0]]
        started = next(each for each in story.events if (each["type"], each.get("build")) == ("started", id))
        outcome = "timeout" if (state, cause) == ("failed", HUNG) else state
        if state == "cancelled":
            story.record("symptom_seen", build=id, symptom={"test": None if cause == HUNG else cause})
        for shard, seat in enumerate(started["seats"] if state in ("passed", "failed") else ()):
            result = {"shard": shard, "worker": seat["worker"], "tree": tree, "outcome": outcome}
            named = {"test": cause} if outcome == "failed" and cause else {}
            story.record("shard_ended", build=id, result=result | named | {"seconds": 100})
            story.ran.append(Ran("end", seat["worker"], 0, id, shard, tree, outcome))
        story.record("build_ended", build=id, state=state, reason="timeout" if outcome == "timeout" else None)
        return id

    def tell(self) -> None:
        self.prove()
        self.decide()

    def prove(self) -> None:
        story = self.story
        a, self.suspect = story.approve(), story.approve()
        self._old_root, self._base = story.root, story.main
        ahead = self.end(self.start(a))
        self._tree = first = self.start(self.suspect, like=ahead, kind=self.first_kind)
        self.end(first, "failed", self.first_cause)
        if not self.first_holds_it:
            first = self.end(self.start(like=ahead, kind="scout"), "failed")
        self._now += self.early_after
        early = self.start(kind="main", purpose="sentry") if self.early_is_of_main else self.start(a)
        without = {"kind": "main", "subject": self.suspect, "like": ahead, "base": self._base}
        as_control = without | {"purpose": "control", "like": ahead * self.control_holds_a}
        as_control |= {} if self.control_is_whole else {"purpose": "sentry", "only": [0]}
        as_control = {"like": ahead} if self.control_is_of_the_chain else as_control
        control = self.control_is_early and self.start(**as_control)
        self.candidate = story.builds[self._tree][0]
        setup = {"base": {"commit": self._base}, "firsts": [{"build": first, "cause": self.cause}]}
        story.record("ladder_opened", candidate=self.candidate, setup=setup)
        late = self.start(a) if self.late_begins == "after the opening" else early
        control = control or self.start(**as_control)
        for _ in range(self.failed_controls):
            self.end(self.start(**as_control), "failed")
        self._now += self.second_after
        if self.early_ends_first:
            self.end(early, self.early)
        if self.is_in_turn and not self.has_witnesses:
            self.end(control, self.control)
        rung = {"purpose": "ladder", "kind": "scout", "like": self._tree, "only": [0], "base": self._base}
        second = self.end(
            self.start(**rung | ({} if self.second_is_own else {"purpose": "queue"})),
            "failed" if self.timeouts else "cancelled",
        )
        if not self.early_ends_first:
            self.end(early)
        if self.late_begins == "after the second":
            late = self.start(a)
        if late != early:
            self.end(late)
        if self.has_witnesses or not self.is_in_turn:
            self.end(control, self.control)
        story.land(ahead, a)
        rung |= {"landed_since": 1} if self.is_on_one_base else {"base": story.main}
        self._now += self.second_after
        for number in range(1, self.failures):
            id = self.start(**rung) if self.rungs_hold_a else self.start(self.suspect, **rung | {"like": 0})
            self.end(id, "failed" if number < self.timeouts or not self.cause else "cancelled")
        for state in self.sentries:
            self.end(self.start(**without, purpose="sentry", only=[0], landed_since=1), state)
        for state in self.shared_sentries:
            self.end(self.start(kind="main", purpose="sentry"), state)
        for _ in range(self.whole_sentries):
            self.end(self.start(**without, purpose="sentry", landed_since=1))
        if self.passes_once:
            self.end(self.start(**rung))
        self.cited = {"first": first, "control": control, "second": second}
        late = control if self.late_is_the_control else late
        witnesses = {"witnesses": [early, late]} if self.has_witnesses else {}
        story.record("proved", candidate=self.candidate, cited=self.cited | witnesses)

    def decide(self) -> None:
        story, on = self.story, {"base": self._base, "landed_since": 1}
        subject = self.suspect if self.last_has_subject else None
        last = self.start(kind="main", subject=subject, **{} if self.last_is_on_a_newer_base else on)
        if not self.last_holds_a:
            story.last("planned")["candidate"] = self._old_root
        if not self.last_ends_last:
            self.end(last)
        deciding = self.end(self.start(like=self._tree, **on), "failed", self.deciding_cause)
        if self.last_ends_last:
            self.end(last, self.last)
        cited = {"first_failure": self.cited["first"], "second_failure": self.cited["second"]}
        deciding = self._tree if self.deciding_is_first else deciding
        story.reject(self.suspect, deciding, control=self.cited["control"], last_control=last, **cited)
