"""A storm in which changes have pull requests, and trouble that only one of them meets comes and goes."""

from collections import Counter

from tests.simulation.schedule import Simulation

DAY = 86_400
# A pull request's next version may fail too, and so may what has returned.
MOST_ROUNDS = 40


class Appeals(Simulation):
    def __init__(self, seed: int, policy: str) -> None:
        super().__init__(seed, policy)
        self._bad_rate = 0.4

    def run(self) -> Counter[str]:
        """The storm is short, so a second one comes while the first one's appeals are open."""
        for _ in range(2):
            self._calm = False
            self._storm()
            self._settle_down()
            self._drain()
            self._end_some_trouble()
        self._hear_appeals()
        self.world.check_drained()
        self._check_that_none_is_left_failed()
        return self.world.referee.seen

    def _approve(self) -> None:
        chance, commit = self._chance, self._write_patch().name
        self._keys.append((commit, commit))
        after = self._any_change() if chance.random() < 0.1 else None
        pull = chance.choice((None, chance.randint(1, 5), *[100 + len(self._keys)] * 6))
        self.world.approve(commit, commit, after, ("project/file",), pull=pull)

    def _withdraw(self) -> None:
        appeals = [*self.world.state.appeals]
        if appeals and self._chance.random() < 0.5:
            self.world.withdraw(self._chance.choice(appeals))
        else:
            super()._withdraw()

    def _serve_origin(self) -> None:
        super()._serve_origin()
        self.world.step()
        self.world.return_changes()

    def _end_some_trouble(self) -> None:
        for patch in self._origin.patches.values():
            if self._chance.random() < 0.7:
                patch.effect = "none"

    def _hear_appeals(self) -> None:
        world = self.world
        for _ in range(MOST_ROUNDS):
            if not world.state.appeals:
                return
            due = min((each.rounds[0] for each in world.state.appeals.values() if each.rounds), default=0)
            # One that is overdue waits for other jobs, until its time is up.
            self._idle_until(world.time + (due - world.now if due > world.now else DAY))
            world.step()
            self._drain()
        raise AssertionError(f"appeals never end: {world.state.appeals}")

    def _check_that_none_is_left_failed(self) -> None:
        """Of those whose tree has been sound since before their last round, under the verdict's jobs."""
        world = self.world
        for build in world.referee.builds.values():
            if build.purpose == "rebuild" and build.id == world.change(build.path.last).builds[-1]:
                change = world.change(build.path.last)
                is_cut_short = build.job != world.config.job_digest
                if build.state == "passed" and not is_cut_short and change.confirmation != "overturned":
                    raise AssertionError(f"change {change.id} is left failed, though its tree passes")
