"""The origin, a bare repository on the recorder's disk: making commits in it, and watching it."""

import subprocess
import threading
import time
from pathlib import Path

from verification import library
from verification.library import Executable, Files
from verification.tape import Tape, now

MAIN = "refs/heads/main"
REFUSAL = "closed for stocktaking"
# Refuses each push to main, and notes the first commit of a landing. A leader's check of the host is none.
REFUSING_HOOK = f"""#!/bin/sh
while read -r old new ref; do
    [ "$ref" = {MAIN} ] || continue
    first=$(git rev-list --first-parent "$old..$new" | tail -n 1)
    trailers=$(git log -1 --format=%B "$first" | grep ^Tollgate-) && echo "$trailers" >>refused
    echo "{REFUSAL}" >&2
    exit 1
done
"""


def git(repo: Path, *args: str, stdin: str = "") -> str:
    command = ["git", "-C", str(repo), *args]
    return subprocess.run(command, input=stdin, capture_output=True, text=True, check=True).stdout.strip()


def write_commit(repo: Path, ref: str, author: str, files: Files, parents: list[str]) -> str:
    lines = [f"commit {ref}", "mark :1", f"committer {author} <{author}@example.com> {int(now())} +0000"]
    lines += ["data <<END", f"Work on {ref}", "END"]
    lines += [f"{'merge' if index else 'from'} {parent}" for index, parent in enumerate(parents)]
    for path, text in files.items():
        mode = 755 if isinstance(text, Executable) else 644
        lines += [f"D {path}"] if text is None else [f"M {mode} inline {path}", f"data {len(text)}", text]
    return git(repo, "fast-import", "--quiet", "--force", stdin="\n".join([*lines, "", "get-mark :1", ""]))


def create(repo: Path) -> None:
    repo.mkdir(parents=True)
    git(repo, "init", "--bare", "--initial-branch=main")
    # The watcher reads loose refs, and the reflog has the moves that it is too slow to see.
    for key, value in (("gc.auto", "0"), ("receive.autogc", "false"), ("core.logAllRefUpdates", "true")):
        git(repo, "config", key, value)
    files = {"base/README": "A trial.\n", ".gitignore": "*.ignored\n"} | library.founded()
    write_commit(repo, MAIN, "founder", files, [])


class Origin:
    def __init__(self, repo: Path, tape: Tape) -> None:
        self.repo = repo
        self._tape = tape
        self._made: set[str] = set()
        # The commit of each acknowledged change, until it is first found without a pin.
        self._pinned: dict[int, str] = {}

    def main(self) -> str:
        return (self.repo / MAIN).read_text().strip()

    def commit(self, name: str, author: str, files: Files, parent: str | None = None) -> str:
        parent = parent or self.main()
        commit = write_commit(self.repo, f"refs/heads/work/{name}", author, files, [parent])
        self._made.add(commit)
        self._tape.write("commit", commit=commit, parent=parent, author=author, files=files)
        return commit

    def delete_branch(self, name: str) -> None:
        git(self.repo, "-c", "core.packedRefsTimeout=60000", "update-ref", "-d", f"refs/heads/work/{name}")

    def push_past_the_gate(self, files: Files, merging: list[str]) -> None:
        for _ in range(100):
            old, sent = self.main(), now()
            commit = write_commit(self.repo, "refs/heads/outside", "outsider", files, [old, *merging])
            try:
                git(self.repo, "update-ref", MAIN, commit, old)
            except subprocess.CalledProcessError:
                time.sleep(0.1)
            else:
                self._tape.write("outside", commit=commit, sent=sent, merging=merging)
                return
        raise TimeoutError("main stayed locked")

    def refuse_pushes(self, patience: float, seconds: float) -> None:
        """Refuses every push to main, until `seconds` after the first landing that it refuses."""
        hook, log = self.repo / "hooks/pre-receive", self.repo / "refused"
        hook.parent.mkdir(exist_ok=True)
        hook.write_text(REFUSING_HOOK)
        hook.chmod(0o755)
        deadline = now() + patience
        while not log.exists() and now() < deadline:
            time.sleep(0.05)
        if log.exists():
            first = now()
            time.sleep(seconds)
            self._tape.write("refusal", first=first, message=REFUSAL, refused=log.read_text())
        hook.unlink()

    def held(self, *, by_fence: bool = True) -> set[str]:
        """The clients' commits that the gate's refs reach, however those are laid out."""
        exclude = [] if by_fence else ["--exclude=refs/tollgate/branches/*/@fence"]
        return self._made.intersection(git(self.repo, "rev-list", *exclude, "--glob=refs/tollgate/*").split())

    def expect_pin(self, change: int, commit: str) -> None:
        self._pinned[change] = commit
        self._note_unpinned({change: commit})

    def watch_pins(self, stop: threading.Event) -> None:
        while not stop.wait(0.5):
            self._note_unpinned(self._pinned.copy())

    def _note_unpinned(self, missing: dict[int, str]) -> None:
        # A listing of refs is not atomic, so one that overlaps a push can miss both an old and a new ref.
        for _ in range(2):
            held = self.held() if missing else set()
            missing = {change: commit for change, commit in missing.items() if commit not in held}
        for change in missing:
            self._pinned.pop(change, None)
            self._tape.write("unpinned", change=change)

    def watch(self, stop: threading.Event) -> None:
        """Notes each tip of main, which came after `since` and before `at`."""
        tip, since = None, 0.0
        while not stop.wait(0.01):
            before, seen = now(), self.main()
            if seen != tip:
                self._tape.write("main", commit=seen, since=since)
            tip, since = seen, before

    def save(self, folder: Path) -> None:
        moves = git(self.repo, "reflog", "show", "--format=%H", MAIN).split()[::-1]
        self._tape.write("end", moves=moves, pins=sorted(self.held(by_fence=False)), held=sorted(self.held()))
        # The checker merges the commits that did not land, too.
        write_commit(self.repo, "refs/heads/made", "recorder", {}, sorted(self._made))
        git(self.repo, "bundle", "create", str(folder.resolve() / "main.bundle"), MAIN, "refs/heads/made")
