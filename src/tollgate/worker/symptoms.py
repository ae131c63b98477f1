"""Gathers the symptoms of one running shard, within a bound. The worker and the simulator both use it."""

from tollgate.core.model import MAX_SYMPTOMS, Symptom

TEST_NAME_CHARACTERS = 300


def short_name(test: str | None) -> str | None:
    return test[:TEST_NAME_CHARACTERS] if test else None


class Symptoms:
    def __init__(self, shard: int) -> None:
        self.seen: tuple[Symptom, ...] = ()
        self._shard = shard
        self._tests: set[str | None] = set()

    def add(self, seconds: float, test: str | None) -> bool:
        """Returns whether it is news. Each test is kept once, and so is a silence, which has no test."""
        # The last place is kept for a silence.
        if test is not None and (not test or len(self.seen) >= MAX_SYMPTOMS - 1):
            return False
        if (test := short_name(test)) in self._tests:
            return False
        self._tests.add(test)
        self.seen += (Symptom(self._shard, round(seconds, 3), test),)
        return True
