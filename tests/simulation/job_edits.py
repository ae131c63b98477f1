"""The same storm and calm with a jobs file, which changes and outside pushes edit, break and mend."""

from collections import Counter
from contextlib import suppress

from msgspec.structs import replace

from tests.simulation.by_paths import ByPaths
from tests.simulation.origin import Patch
from tests.simulation.schedule import HANG_AFTER_SECONDS
from tollgate.base.config import Config
from tollgate.base.errors import TollgateError
from tollgate.lab.sim.jobs_referee import jobs_in
from tollgate.lab.sim.workers import Run

FILE, NAMES = ".tollgate.toml", ("a", "b", "c")


class JobEdits(ByPaths):
    def __init__(self, seed: int, policy: str) -> None:
        self._kind = ("", "selects_tests = true", "runs_all_tests = true", 'paths = ["{name}/**"]')[seed % 4]
        super().__init__(seed, policy)
        self._origin.first_jobs_file = self._draw_jobs()
        self._edit_rate = self._chance.choice((0.05, 0.2, 0.5))

    def _draw_config(self, seed: int, policy: str) -> Config:
        config = super()._draw_config(seed, policy)
        return replace(config, repo=replace(config.repo, jobs_file=FILE), jobs=())

    def _draw_jobs(self) -> str:
        """The smallest pool has three workers."""
        shards = Counter(self._chance.choices(NAMES, k=self._chance.randint(1, 3)))
        job = f'[[jobs]]\nname = "{{name}}"\ncommand = "test"\nshards = {{shards}}\n{self._kind}\n'
        job += f"hang_after_seconds = {HANG_AFTER_SECONDS}\n"
        return "".join(job.format(name=name, shards=count) for name, count in sorted(shards.items()))

    def _write_patch(self) -> Patch:
        patch, chance = super()._write_patch(), self._chance
        patch.shard, patch.found_by = None, chance.choice((None, *NAMES))
        patch.files = [f"{chance.choice(NAMES)}/{patch.name}"]
        if chance.random() < self._edit_rate:
            comment = f"{self._origin.jobs_file(self._origin.content())}# {patch.name}\n"
            text = chance.choices((self._draw_jobs(), comment, "", "[["), (12, 2, 1, 1))[0]
            self._origin.edit_jobs(patch, text, FILE)
        return patch

    def _fate(self, run: Run, shard: int) -> tuple[str, str | None]:
        """Each job has every test that it can find in its first shard."""
        if shard not in run.jobs:
            return "passed", None
        (job, job_shard), world = run.jobs[shard], self.world
        if (culprit := world.culprit(run)) and culprit.found_by in (None, job.name) and not job_shard:
            return {"breaks": "failed", "hangs": "timeout"}.get(culprit.effect, culprit.effect), culprit.name
        is_flaky = self._outage or self._chance.random() < self._flake_rate / len(run.shards)
        if world.has_tests(run) and is_flaky:
            return self._chance.choice(("failed", "failed", "timeout")), self._chance.choice((None, "flaky"))
        return "passed", None

    def _promote(self) -> None:
        if self._chance.random() < 0.5:
            super()._promote()
        elif id := self._any_change():
            self.world.gate.requests.waive(self.world.now, self.world.change(id), "an admin says so")

    def _reconfigure(self) -> None:
        config = self.world.config
        limits = replace(config.job_limits, max_shards=self._chance.choice((3, 32)))
        self.world.config = replace(config, job_limits=limits)
        self._crash()

    def _act_as_admin(self) -> None:
        world, origin = self.world, self._origin
        if not jobs_in(origin.jobs_file(origin.content())):
            self._mend_the_file()
        # A job that an edit is about to add, or has just removed, may find what main's do not.
        elif (pause := world.state.pause_of("deadly_builds")) and not (pause.change or world.state.landing):
            world.gate.requests.resume(world.now, every=True)
        super()._act_as_admin()

    def _mend_the_file(self) -> None:
        world, head = self.world, self.world.state.head
        is_hopeless = "does not" in (world.gate.pauses.reason or "") or world.state.pauses
        if head and head.waiver and head.urgent and not is_hopeless:
            return
        self._origin.add(patch := Patch(f"p{len(self._origin.patches)}"))
        self._origin.edit_jobs(patch, self._draw_jobs(), FILE)
        if is_hopeless or self._chance.random() < 0.3:
            self._origin.push_from_outside(patch.name)
            return
        with suppress(TollgateError):
            fix = world.approve(patch.name, patch.name)
            world.gate.requests.waive(world.now, fix, "the file is broken")
            world.gate.requests.promote(world.now, fix, urgent=True)
            world.referee.seen["sent to repair the file"] += 1
