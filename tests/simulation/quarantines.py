"""A storm in which an admin keeps editing the quarantine list, and changes edit those tests' files."""

from tests.simulation.appeals import Appeals
from tollgate.lab.sim.workers import Run

FILES = {"flaky": "project0/file", "other flaky": "project1/file", "steady": "project2/file"}


class Quarantines(Appeals):
    POOLS = (6, 12, 30, 60, 160)

    def _approve(self) -> None:
        chance, commit = self._chance, self._write_patch().name
        self._keys.append((commit, commit))
        paths = (f"project{chance.randrange(6)}/file",)
        self.world.approve(commit, commit, None, paths, pull=chance.choice((None, 100 + len(self._keys))))

    def _tick(self) -> None:
        super()._tick()
        if self._chance.random() < 0.3:
            self._edit_the_list()

    def _end_some_trouble(self) -> None:
        """The rebuilds that follow then find another list than their verdicts had."""
        super()._end_some_trouble()
        self._edit_the_list()
        self.world.step()

    def _edit_the_list(self) -> None:
        world, test = self.world, self._chance.choice([*FILES])
        if self._chance.random() < 0.3:
            world.gate.requests.unquarantine(world.now, test)
        else:
            world.quarantine(test, FILES[test], self._chance.choice((300, 3000, 10**6)))

    def _fate(self, run: Run, shard: int) -> tuple[str, str | None]:
        outcome, test = super()._fate(run, shard)
        return ("passed", None) if outcome == "failed" and test in run.quarantined else (outcome, test)
