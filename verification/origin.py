"""The origin, a bare repository on the recorder's disk: making commits in it, and watching it."""

import contextlib
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from verification import library
from verification.library import Executable, Files, Gitlink
from verification.tape import Tape, now

REFUSAL = "closed for stocktaking"
SIGN_OFF = "Signed-off-by: {0} <{0}@example.com>"
HOOKS = {
    # While `refuse-BRANCH` exists, refuses each push to that branch, and notes a landing's first commit.
    # A leader's check of the host is none. While `read-only` exists, refuses every push.
    # `still-BRANCH` keeps that branch as it is, and notes nothing. `picky-BRANCH` keeps some files off it.
    "pre-receive": f"""#!/bin/sh
[ -e read-only ] && echo "the host is read-only" >&2 && exit 1
while read -r old new ref; do
    branch=${{ref#refs/heads/}}
    [ -e "picky-$branch" ] && git diff --name-only $old $new | grep /forbidden- && exit 1
    [ -e "refuse-$branch" ] || [ ! -e "still-$branch" ] || exit 1
    [ -e "refuse-$branch" ] || continue
    first=$(git rev-list --first-parent "$old..$new" | tail -n 1)
    trailers=$(git log -1 --format=%B "$first" | grep ^Tollgate-) && echo "$trailers" >>"refused-$branch"
    echo "{REFUSAL}" >&2
    exit 1
done
""",
    # For each file in `lose`, one push of a fence takes effect, and its server dies before it answers.
    "reference-transaction": """#!/bin/sh
[ "$1" = committed ] && [ -d lose ] && grep -q 'fence$' || exit 0
for file in lose/*; do
    mv "$file" lost/ 2>/dev/null && kill -KILL $PPID && break
done
exit 0
""",
}


def git(repo: Path, *args: str, stdin: str = "") -> str:
    command = ["git", "-C", str(repo), *args]
    return subprocess.run(command, input=stdin, capture_output=True, text=True, check=True).stdout.strip()


def write_commit(
    repo: Path, ref: str, author: str, files: Files, parents: list[str], *, skew: int = 0, utf_7: str = ""
) -> str:
    """The author's clock is `skew` seconds ahead. `utf_7` is a subject in that encoding."""
    date = int(now()) + skew
    lines = [f"commit {ref}", "mark :1", f"committer {author} <{author}@example.com> {date} +0000"]
    lines += ["encoding UTF-7"] if utf_7 else []
    lines += ["data <<END", utf_7 or f"Work on {ref}", "", SIGN_OFF.format(author), "END"]
    lines += [f"{'merge' if index else 'from'} {parent}" for index, parent in enumerate(parents)]
    for path, text in files.items():
        mode = 755 if isinstance(text, Executable) else 644
        if text is None:
            lines.append(f"D {path}")
        elif isinstance(text, Gitlink):
            lines.append(f"M 160000 {text} {path}")
        else:
            lines += [f"M {mode} inline {path}", f"data {len(text)}", text]
    return git(repo, "fast-import", "--quiet", "--force", stdin="\n".join([*lines, "", "get-mark :1", ""]))


def create(repo: Path) -> None:
    repo.mkdir(parents=True)
    git(repo, "init", "--bare", "--initial-branch=main")
    # The watcher reads loose refs, and the reflog has the moves that it is too slow to see.
    for key, value in (("gc.auto", "0"), ("receive.autogc", "false"), ("core.logAllRefUpdates", "true")):
        git(repo, "config", key, value)
    files = {"base/README": "A trial.\n", ".gitignore": "*.ignored\n"} | library.founded()
    files |= {".gitattributes": library.ATTRIBUTES, ".gitmodules": library.SUBMODULES}
    git(repo, "branch", "release", write_commit(repo, "refs/heads/main", "founder", files, []))
    for folder in ("hooks", "lose", "lost"):
        (repo / folder).mkdir(exist_ok=True)
    for name, script in HOOKS.items():
        (repo / "hooks" / name).write_text(script)
        (repo / "hooks" / name).chmod(0o755)


class Origin:
    def __init__(self, repo: Path, tape: Tape, branch: str = "main") -> None:
        self.repo, self.branch, self.ref = repo, branch, f"refs/heads/{branch}"
        self.root = self.main()
        self.refusing = repo / f"refuse-{branch}"
        self._tape = tape
        self._made: set[str] = set()
        # The commit of each acknowledged change, until it is first found without a pin.
        self._pinned: dict[int, str] = {}
        # The parent of each commit that is forced off main.
        self._below_secret: dict[str, str] = {}
        self._pushing = threading.RLock()

    def main(self) -> str:
        return (self.repo / self.ref).read_text().strip()

    def base(self) -> str:
        """The newest commit that stays on main."""
        tip = self.main()
        return self._below_secret.get(tip, tip)

    def commit(
        self, name: str, author: str, files: Files, parent: str | None = None, merging: str = "", **oddities
    ) -> str:
        """It has the parent's tree, with these files. So they must hold whatever `merging` adds."""
        parents = [parent or self.base(), *merging.split()]
        ref = f"refs/heads/work/{self.branch}/{name}"
        commit = write_commit(self.repo, ref, author, files, parents, **oddities)
        self._note(commit, parents, author, files)
        return commit

    def adopt(self, commit: str) -> None:
        """Notes a commit that the gate made, as for a revert."""
        if commit not in self._made:
            author, *parents = git(self.repo, "log", "-1", "--format=%an%n%P", commit).split("\n")
            listed = git(self.repo, "diff", "--name-status", "--no-renames", f"{commit}^", commit)
            files = {
                path: None if status == "D" else git(self.repo, "cat-file", "blob", f"{commit}:{path}")
                for status, path in (line.split("\t") for line in listed.splitlines())
            }
            self._note(commit, parents[0].split(), author, files, by_gate=True)

    def _note(self, commit: str, parents: list[str], author: str, files: Files, **facts) -> None:
        self._made.add(commit)
        links = [path for path, text in files.items() if isinstance(text, Gitlink)]
        facts |= {"parent": parents[0], "merging": parents[1:], "links": links}
        self._tape.write("commit", commit=commit, author=author, files=files, **facts)

    def delete_branch(self, name: str) -> None:
        ref = f"refs/heads/work/{self.branch}/{name}"
        git(self.repo, "-c", "core.packedRefsTimeout=60000", "update-ref", "-d", ref)

    def store_lfs(self, content: str) -> str:
        """Where git-lfs keeps it in an origin that is a folder. Returns the pointer."""
        oid, pointer = library.pointer(content)
        path = self.repo / "lfs/objects" / oid[:2] / oid[2:4] / oid
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(content)
        return pointer

    def lose_reply(self, patience: float) -> bool:
        """Loses the reply to the next push that moves a fence, if one comes in time."""
        ticket, deadline = self.repo / "lose" / str(now()), now() + patience
        ticket.touch()
        while ticket.exists() and now() < deadline:
            time.sleep(0.01)
        ticket.unlink(missing_ok=True)
        return (self.repo / "lost" / ticket.name).exists()

    def push_past_the_gate(self, files: Files, merging: list[str], *, is_secret: bool = False) -> str:
        """If main is at a secret, this takes its place."""
        ref = f"refs/heads/outside/{self.branch}"
        with self._pushing:
            for _ in range(100):
                old, sent = self.main(), now()
                parent = self._below_secret.get(old, old)
                commit = write_commit(self.repo, ref, "outsider", files, [parent, *merging])
                self._below_secret |= {commit: parent} if is_secret else {}
                with contextlib.suppress(subprocess.CalledProcessError):
                    git(self.repo, "update-ref", self.ref, commit, old)
                    dropped = None if parent == old else old
                    self._tape.write("outside", commit=commit, sent=sent, merging=merging, dropped=dropped)
                    return commit
                time.sleep(0.1)
        raise TimeoutError("main stayed locked")

    @contextlib.contextmanager
    def secret_on_main(self, files: Files):
        """Pushes a commit, and then forces it off. Nothing else moves main meanwhile."""
        still = self.repo / f"still-{self.branch}"
        with self._pushing:
            still.touch()
            try:
                yield self.push_past_the_gate(files, [], is_secret=True)
            finally:
                self.push_past_the_gate({}, [])
                still.unlink()

    def forbid_files(self) -> None:
        """From now on it refuses a push that brings main a forbidden file, and names that file."""
        (self.repo / f"picky-{self.branch}").touch()

    def refuse_pushes(self, patience: float, wait: Callable[[], None]) -> None:
        """Refuses every push to main, and goes on during `wait` once it has refused a landing."""
        log = self.repo / f"refused-{self.branch}"
        self.refusing.touch()
        began = now()
        deadline = began + patience
        while not log.exists() and now() < deadline:
            time.sleep(0.05)
        if log.exists():
            first = now()
            wait()
            self._tape.write("refusal", first=first, message=REFUSAL, refused=log.read_text())
        self.refusing.unlink()
        self._tape.write("refusing", **{"from": began, "to": now()})

    @contextlib.contextmanager
    def read_only(self):
        """Refuses every push of every gate."""
        (self.repo / "read-only").touch()
        try:
            yield
        finally:
            (self.repo / "read-only").unlink()

    def held(self, *, by_fence: bool = True) -> set[str]:
        """The clients' commits that the gate's refs reach, however those are laid out, but for `@failed/`."""
        lasting = ("@failed/*",) if by_fence else ("@fence", "@failed/*")
        return self._reached(*(f"--exclude=refs/tollgate/branches/*/{name}" for name in lasting))

    def _reached(self, *exclude: str) -> set[str]:
        # Git gives up if a ref is deleted while it lists them.
        for _ in range(10):
            with contextlib.suppress(subprocess.CalledProcessError):
                reached = git(self.repo, "rev-list", *exclude, "--glob=refs/tollgate/*")
                return self._made.intersection(reached.split())
        raise RuntimeError("the gate's refs can't be read")

    def _note_strays(self) -> None:
        """The clients' commits that the refs of another branch's gate reach."""
        others = f"--exclude=refs/tollgate/branches/{self.branch}/*", "--exclude=refs/tollgate/[fp]*"
        for commit in self._reached(*others):
            self._tape.write("stray", commit=commit)

    def expect_pin(self, change: int, commit: str) -> None:
        self._pinned[change] = commit
        self._note_unpinned({change: commit})

    def watch_pins(self, stop: threading.Event) -> None:
        while not stop.wait(0.5):
            self._note_unpinned(self._pinned.copy())
            self._note_strays()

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
        moves = git(self.repo, "reflog", "show", "--format=%H", self.ref).split()[::-1]
        lost = [path.stat().st_ctime for path in (self.repo / "lost").iterdir()]
        pins, held, kept = sorted(self.held(by_fence=False)), sorted(self.held()), sorted(self._reached())
        self._tape.write("end", moves=moves, pins=pins, held=held, kept=kept, lost_replies=lost)
        # The checker merges the commits that did not land, too.
        made = f"refs/heads/made/{self.branch}"
        write_commit(self.repo, made, "recorder", {}, sorted({*self._made, *self._below_secret}))
        git(self.repo, "bundle", "create", str(folder.resolve() / "main.bundle"), self.ref, made)
