"""What a job's diff shows, on real git: all that its changes touch, and all that one of them failed with."""

import pytest

from tests.coordinator.rig import FakePool, until
from tests.git.rig import run_git

FILES = {f"{package}/{name}": f"{package} {name}\n" for package in "abcdef" for name in ("code", "test")}


class Jobs:
    """Notes each build's diff, and ends a build only when told to."""

    def __init__(self, site, monkeypatch):
        self.site, self.diffs, self.files, self.changes, self._outcomes = site, {}, {}, {}, {}
        site.host.set_main(site.host.commit(site.host.first, FILES))
        dispatch, report = FakePool.dispatch, FakePool._report

        def noted(pool, order, ticket):
            git_dir, build = pool._mirror.git_dir, self.state.builds[order.build]
            diff = run_git(git_dir, "diff", "--name-only", "--no-renames", ticket.base, ticket.tree)
            self.diffs[build.id] = set(diff.split())
            self.files[build.id] = set(run_git(git_dir, "ls-tree", "-r", "--name-only", ticket.tree).split())
            self.changes[build.id] = self.state.members(build)
            dispatch(pool, order, ticket)

        def when_told(pool, build, tree, _):
            is_main = build in self.state.builds and self.state.builds[build].kind == "main"
            site.farm.held = build not in self._outcomes and not is_main
            report(pool, build, tree, self._outcomes.get(build, True))

        monkeypatch.setattr(FakePool, "dispatch", noted)
        monkeypatch.setattr(FakePool, "_report", when_told)

    @property
    def state(self):
        return self.site.current.leader.engine.state

    @property
    def running(self):
        return [build for build in self.state.live() if build.state == "running" and build.kind != "main"]

    async def of(self, change, after=0):
        """Its running chain build."""

        def found():
            return [each for each in self.running if each.change == change.id and each.id > after]

        await until(found)
        return found()[-1]

    async def end(self, build, *, passes):
        self._outcomes[build.id] = passes
        await until(lambda: not build.live)

    async def push(self, commit):
        self.site.host.set_main(commit)
        await until(lambda: self.state.main == commit)


@pytest.fixture
def jobs(site, monkeypatch):
    return Jobs(site, monkeypatch)
