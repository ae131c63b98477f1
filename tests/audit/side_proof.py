"""The record of a verdict by a side proof. Each default is honest, and any other value is a doctoring."""

from dataclasses import dataclass
from typing import Any

from tests.audit.story import WORKERS, Story
from tollgate.audit.evidence import Ran
from tollgate.audit.history import HUNG


@dataclass
class SideProof:
    """The queue is A, B and the suspect. The proof builds A and the suspect, and A lands meanwhile."""

    story: Story
    # These two are honest either way.
    cause: str = "test"
    has_witnesses: bool = False

    first_holds_it: bool = True
    first_cause: str | None = None
    control: str = "passed"
    control_is_whole: bool = True
    control_holds_a: bool = True
    failures: int = 12
    rungs_hold_a: bool = True
    is_on_one_base: bool = True
    sentries: tuple[str, ...] = ("passed",)
    passes_once: bool = False
    timeouts: int = 2
    second_is_own: bool = True
    is_in_turn: bool = True
    early: str = "passed"
    early_ends_first: bool = True
    late_begins: str = "after the opening"
    # In seconds. A run takes 100.
    early_after: float = 20
    second_after: float = 20
    a_lands: bool = True
    exact_failures: int = 4
    exact_cause: str | None = None
    last: str = "passed"
    last_ends_last: bool = True
    last_holds_b: bool = True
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
        self.a, self.b, self.suspect = story.approve(), story.approve(), story.approve()
        ahead, base = self.end(self.start(self.a)), story.main
        first = self.start(self.suspect if self.first_holds_it else self.b, like=ahead)
        self.end(first, "failed", self.first_cause)
        self._now += self.early_after
        early = self.start(self.a)
        tree = story.plan(self.suspect, like=ahead, kind="scout")
        firsts = [{"build": first, "cause": self.cause}]
        setup = {"candidate": story.builds[tree][0], "base": {"commit": base}, "firsts": firsts}
        story.record("proof_opened", change=self.suspect, setup=setup)
        late = self.start(self.a) if self.late_begins == "after the opening" else early
        aside: dict[str, Any] = {"purpose": "proof", "base": base}
        without = {"kind": "main", "subject": self.suspect, "like": ahead}
        only = {} if self.control_is_whole else {"purpose": "sentry", "only": [0]}
        control = self.start(**aside | without | only | ({} if self.control_holds_a else {"like": 0}))
        self._now += self.second_after
        if self.early_ends_first:
            self.end(early, self.early)
        if self.is_in_turn and not self.has_witnesses:
            self.end(control, self.control)
        with_it = aside | {"kind": "scout", "like": tree, "only": [0]}
        second = self.end(self.start(**with_it if self.second_is_own else {"like": tree}), "failed")
        if not self.early_ends_first:
            self.end(early)
        if self.late_begins == "after the second":
            late = self.start(self.a)
        if late != early:
            self.end(late)
        if self.has_witnesses or not self.is_in_turn:
            self.end(control, self.control)
        if self.a_lands:
            story.land(ahead, self.a)
            aside["landed_since"] = with_it["landed_since"] = 1
        else:
            story.record("withdrawn", change=self.a, note="")
        if not self.is_on_one_base:
            with_it |= {"base": story.main, "landed_since": 0}
        self._now += self.second_after
        for number in range(1, self.failures):
            is_stopped = number < self.timeouts or not self.cause
            rung = self.start(**with_it) if self.rungs_hold_a else self.start(self.suspect, **aside)
            self.end(rung, "failed" if is_stopped else "cancelled")
        for state in self.sentries:
            self.end(self.start(**aside | without | {"purpose": "sentry", "only": [0]}), state)
        if self.passes_once:
            self.end(self.start(**with_it))
        self.cited = {"first": first, "control": control, "second": second}
        witnesses = {"witnesses": [early, late]} if self.has_witnesses else {}
        story.record("proved", change=self.suspect, cited=self.cited | witnesses)

    def decide(self, **more: Any) -> None:
        story, before = self.story, self.story.root
        on: dict[str, Any] = {"base": story.main, "landed_since": 1}
        story.land(self.end(self.start(self.b)), self.b)
        subject = self.suspect if self.last_has_subject else None
        last = self.start(kind="main", subject=subject, **{} if self.last_is_on_a_newer_base else on)
        if not self.last_holds_b:
            story.last("planned")["candidate"] = before
        if not self.last_ends_last:
            self.end(last)
        deciding = self.end(self.start(self.suspect, **on), "failed", self.exact_cause)
        for _ in range(1, self.exact_failures):
            self.end(self.start(like=deciding, **on), "failed")
        if self.last_ends_last:
            self.end(last, self.last)
        cited = {"first_failure": self.cited["first"], "second_failure": self.cited["second"]}
        story.reject(self.suspect, deciding, control=self.cited["control"], last_control=last, **cited | more)
