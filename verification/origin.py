"""The origin, a bare repository on the recorder's disk: making commits in it, and watching it."""

import subprocess
import threading
import time
from pathlib import Path

from verification.tape import Tape, now

MAIN = "refs/heads/main"
# Text by path. None deletes the file.
Files = dict[str, str | None]


def git(repo: Path, *args: str, stdin: str = "") -> str:
    command = ["git", "-C", str(repo), *args]
    return subprocess.run(command, input=stdin, capture_output=True, text=True, check=True).stdout.strip()


def write_commit(repo: Path, ref: str, author: str, files: Files, parents: list[str]) -> str:
    lines = [f"commit {ref}", "mark :1", f"committer {author} <{author}@example.com> {int(now())} +0000"]
    lines += ["data <<END", f"Work on {ref}", "END"]
    lines += [f"{'merge' if index else 'from'} {parent}" for index, parent in enumerate(parents)]
    for path, text in files.items():
        lines += [f"D {path}"] if text is None else [f"M 100644 inline {path}", f"data {len(text)}", text]
    return git(repo, "fast-import", "--quiet", "--force", stdin="\n".join([*lines, "", "get-mark :1", ""]))


def create(repo: Path) -> None:
    repo.mkdir(parents=True)
    git(repo, "init", "--bare", "--initial-branch=main")
    # The watcher reads loose refs, and the reflog has the moves that it is too slow to see.
    for key, value in (("gc.auto", "0"), ("receive.autogc", "false"), ("core.logAllRefUpdates", "true")):
        git(repo, "config", key, value)
    write_commit(repo, MAIN, "founder", {"base/README": "A trial.\n", ".gitignore": "*.ignored\n"}, [])


class Origin:
    def __init__(self, repo: Path, tape: Tape) -> None:
        self.repo = repo
        self._tape = tape

    def main(self) -> str:
        return (self.repo / MAIN).read_text().strip()

    def commit(self, name: str, author: str, files: Files, parent: str | None = None) -> str:
        parent = parent or self.main()
        commit = write_commit(self.repo, f"refs/heads/work/{name}", author, files, [parent])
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

    def note_pins(self, change: int) -> None:
        pins = git(self.repo, "for-each-ref", "--format=%(*objectname)", f"refs/tollgate/pins/{change}-*")
        self._tape.write("pins", change=change, commits=pins.split())

    def watch(self, stop: threading.Event) -> None:
        """Notes each tip of main, which came after `since` and before `at`."""
        tip, since = None, 0.0
        while not stop.wait(0.01):
            before, seen = now(), self.main()
            if seen != tip:
                self._tape.write("main", commit=seen, since=since)
            tip, since = seen, before

    def pins(self) -> list[str]:
        return git(self.repo, "for-each-ref", "--format=%(refname)", "refs/tollgate/pins").split()

    def save(self, folder: Path) -> None:
        moves = git(self.repo, "reflog", "show", "--format=%H", MAIN).split()[::-1]
        self._tape.write("end", moves=moves, pins=self.pins())
        git(self.repo, "bundle", "create", str(folder.resolve() / "main.bundle"), MAIN)
