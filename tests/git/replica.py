"""A host whose fetches come from a replica, which copies refs only when a test says so."""

from pathlib import Path

from tests.git.rig import Host, run_git


class Replica:
    def __init__(self, primary: Host, monkeypatch, *, shares_objects: bool = True) -> None:
        self._primary, self.path = primary, primary.path.with_name("replica.git")
        run_git(primary.path, "init", "--quiet", "--bare", "--initial-branch=main", str(self.path))
        if shares_objects:
            (self.path / "objects/info/alternates").write_text(f"{primary.path / 'objects'}\n")
        self.copy()
        settings: Path = primary.path.with_name("replica-settings")
        settings.write_text(
            f'[url "{self.path}"]\ninsteadOf = {primary.path}\n'
            f'[url "{primary.path}"]\npushInsteadOf = {primary.path}\n'
        )
        monkeypatch.setenv("GIT_CONFIG_GLOBAL", str(settings))

    def copy(self, refs: str = "refs/*") -> None:
        run_git(self.path, "fetch", "--quiet", "--prune", str(self._primary.path), f"+{refs}:{refs}")


def snapshot(host: Host, name: str = "snapshot") -> Path:
    """A copy that has only the objects that the host has now."""
    copy = host.path.with_name(f"{name}.git")
    host.git("clone", "--quiet", "--mirror", "--no-local", str(host.path), str(copy))
    return copy


def fail_over(host: Host, copy: Path) -> None:
    """The two change places, so doing it again fails back."""
    spare = host.path.rename(copy.with_suffix(".moving"))
    copy.rename(host.path)
    spare.rename(copy)
