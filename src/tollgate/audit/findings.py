"""The audit's checks by name, and what they found."""

from collections import Counter

import msgspec

TRIMMED = "the record's start was trimmed"
PROMISES = {
    1: "Main only advances to a tree that passed, on that same base",
    2: "An acknowledged approval is never lost, and ends once, in order",
    3: "A change fails only by a build on exactly what landed ahead of it",
    4: "Void and lost builds never count as passes",
    5: "Without a quorum or enough workers, merging pauses",
}
# Each check, and the promise that it belongs to. docs/reference/audit.md says what they compare.
CHECKS = {
    "passed": 1,
    "same-base": 1,
    "tree": 1,
    "jobs": 1,
    "commit": 1,
    "content": 1,
    "unexplained": 1,
    "overwritten": 1,
    "quarantine": 1,
    "record": 2,
    "once": 2,
    "order": 2,
    "on-main": 2,
    "acknowledged": 2,
    "answers": 2,
    "returned": 2,
    "cap": 2,
    "failed": 3,
    "prefix": 3,
    "conflict": 3,
    "parent": 3,
    "unbuildable": 3,
    "refused": 3,
    "control": 3,
    "short-rule": 3,
    "pending": 3,
    "one-list": 3,
    "void": 4,
    "overturned": 4,
    "selection": 4,
    "shards": 4,
    "ran": 4,
    "one-build": 4,
    "tries": 4,
    "intent": 5,
    "epoch": 5,
    "paused": 5,
    "workers": 5,
}


class Breach(msgspec.Struct, frozen=True):
    promise: int
    check: str
    text: str

    def __str__(self) -> str:
        return f"promise {self.promise}, {self.check}: {self.text}"


class Findings(msgspec.Struct):
    breaches: list[Breach] = msgspec.field(default_factory=list)
    # How often each check was made.
    checked: Counter[str] = msgspec.field(default_factory=Counter)
    # How often one could not be made, by the reason.
    unchecked: Counter[str] = msgspec.field(default_factory=Counter)

    def require(self, check: str, holds: object, otherwise: str) -> bool:
        self.checked[check] += 1
        if not holds:
            self.breaches.append(Breach(CHECKS[check], check, otherwise))
        return bool(holds)

    def skip(self, why: str) -> None:
        self.unchecked[why] += 1
