"""A coordinator's copy of the origin. Nothing in it is precious: it is rebuilt when damaged.

It is two repositories. `fetched` holds only what came from the origin, so a commit found there may be
approved. `work` borrows those objects, and adds the gate's own merges.
"""

import asyncio
import contextlib
import secrets
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Literal

from msgspec import Struct

from tollgate.base.config import Repo
from tollgate.base.errors import TollgateError
from tollgate.git.command import GitFailed, environment, git, is_local_fault, lock_files
from tollgate.git.mirror import squash_history as history
from tollgate.git.mirror.ancestry import Ancestry
from tollgate.git.mirror.fetcher import MOST_FETCHED_AT_ONCE, Fetcher, Problems
from tollgate.git.mirror.inspection import CommitSpan, Inspected, describe, spans
from tollgate.git.mirror.maintenance import Maintenance
from tollgate.git.mirror.remote import DURABLE_REFS, PACKING, Credentials, OriginDown, Remote
from tollgate.git.mirror.surveyor import Surveyor

# These are the refs of the gate of one branch. No branch's name has an @, so none of these is inside another
# branch's folder.
FENCE = "refs/tollgate/branches/{}/@fence"
PINS = "refs/tollgate/branches/{}/@pins/"
FAILED = "refs/tollgate/branches/{}/@failed/"
LOST = "refs/tollgate/branches/{}/@lost/"
# After this many failures of one fetch that are the mirror's own fault, it is rebuilt.
LOCAL_FAULTS_TO_REBUILD = 3
# After this many failed fetches in a row, whatever git said, the mirror is checked for damage.
FAILURES_TO_CHECK = 10
# Refspecs that match nothing. They make a fetch's request span several packets, as a push's does.
_PADDING = ["refs/probe/{0}*:refs/probe/{0}*".format(secrets.token_hex(100)) for _ in range(30)]
_NO_SUCH_REF = "couldn't find remote ref"


class Main(Struct, frozen=True):
    commit: str
    tree: str
    # What to merge against: `commit`, or after any squash a commit that also descends from the originals.
    history: str


class Mirror:
    def __init__(self, folder: Path, repo: Repo, credentials: Credentials | None = None) -> None:
        self.repo = repo
        self.branch = f"refs/heads/{repo.branch}"
        self.fence_ref, self.pins_folder = FENCE.format(repo.branch), PINS.format(repo.branch)
        self.failed_folder = FAILED.format(repo.branch)
        # The last fence that the origin was seen to have, in case someone deletes it.
        self.last_fence: str | None = None
        # Whether this process has. A mirror on the disk may be as old as any copy of the store.
        self.has_seen_fence = False
        # Whether a fetch has ever been older than this coordinator's last push.
        self.has_lagged = False
        self.maintenance = maintenance = Maintenance(folder, repo)
        self.git_dir = maintenance.git_dir
        self.scratch = maintenance.scratch
        self.objects = maintenance.objects
        self.ancestry = Ancestry(self.git, self._require_graph)
        self.squashes = history.Squashes(self.ancestry, self.objects)
        self.surveyor = Surveyor(maintenance)
        self._fetched, self._from_origin = maintenance.fetched, maintenance.from_origin
        self._remote = self.remote = Remote(repo, maintenance, credentials)
        self.pace, self.rehearse_push = self._remote.pace, self._remote.rehearse_push
        self.peek_refs = self._remote.all_refs
        self._fetcher = Fetcher(self._remote, maintenance, self._check_after)
        self.next_unfetched, self.has_fetched = self._fetcher.next_unfetched, self._fetcher.has
        self.unfetched = self._fetcher.lacks
        self._refs_lock = asyncio.Lock()
        # By ref: what the origin has taken from us, and only `work` has.
        self._pushed: dict[str, str] = {}
        maintenance.in_use["pushed"] = self._pushed.values
        # Faults since the last success are counted by refspecs, since one fetch may keep failing while a
        # narrower one works.
        self._local_faults: Counter[tuple[str, ...]] = Counter()
        # The other failed fetches since the last success.
        self._failures = 0
        self._pins_are_stale = False
        self._adopted: set[str] = set()
        self._main: tuple[tuple[object, ...], Main] | None = None

    @property
    def generation(self) -> int:
        """Rises whenever the speculative commits are dropped."""
        return self.maintenance.generation

    async def open(self) -> None:
        await self.maintenance.open()

    async def close(self) -> None:
        await self.maintenance.close()

    async def fetch(self, commits: Iterable[str]) -> Problems:
        """Brings in those that never came from the origin. Returns what is wrong with any others."""
        await self.start_fetching(commits := list(commits))
        return await self._fetcher.fetch(commits)

    async def start_fetching(self, commits: Sequence[str]) -> None:
        """Many share one look into the mirror. A `fetch` of each then ends as soon as that one is here."""
        for first in range(0, len(commits), MOST_FETCHED_AT_ONCE):
            if first:
                await asyncio.sleep(0)
            missing = self._fetcher.unasked(commits[first : first + MOST_FETCHED_AT_ONCE])
            if missing and self.branch in self._pushed:
                # Or the origin would send back, with a commit on the new main, all that has just landed.
                async with self._refs_lock:
                    with contextlib.suppress(GitFailed):
                        await self._copy_landings()
                missing = self._fetcher.unasked(missing)
            self._fetcher.start(missing)

    async def adopt(self, commit: str, main: Main) -> None:
        """Lets the gate's own child of `main` be approved. Its pin takes it to the origin."""
        target, wanted = f"{self._fetched}/objects/pack/pack", f"{commit}\n^{main.commit}\n"
        await git(self.git_dir, "pack-objects", "--revs", "--local", "--quiet", target, stdin=wanted.encode())
        self._adopted.add(commit)

    async def purged(self, commits: Iterable[str]) -> Problems:
        """Those that came from the origin once, and that it no longer has. The mirror drops nothing."""
        asked = set(commits) - self._adopted
        known = list(asked - self._fetcher.lacks(asked))
        return await self._fetcher.refused(known) if known else {}

    async def refresh(self, *, pins: bool = True, also: Sequence[str] = (), padded: bool = False) -> Main:
        """Fetches main and the fence. With the pins, a standby has every queued commit when it takes over."""
        # A pattern may match nothing, where a plain name must exist.
        held = [f"{self.pins_folder}*", f"{self.failed_folder}*"] if pins else []
        patterns = [self.branch, f"{self.fence_ref}*", *held, *also]
        refspecs = tuple(f"+{pattern}:{pattern}" for pattern in patterns)
        async with self._refs_lock:
            if self.objects.suspect or self._from_origin.suspect:
                await self.maintenance.repair()
            for lock in lock_files(self._fetched):
                if lock.parent.name != "commit-graphs":
                    lock.unlink(missing_ok=True)
            generation = self.generation
            with contextlib.suppress(GitFailed):
                await self._copy_landings()
                if pins:
                    await self._copy_pins()
                self.last_fence = self.ref(self.fence_ref) or self.last_fence
            try:
                await self._fetch_refs(refspecs, padded=padded)
            except OriginDown:
                self._pins_are_stale |= pins
                if generation == self.generation:
                    raise
                await self._fetch_refs(refspecs, padded=padded)
            self._pins_are_stale &= not pins
            self.has_seen_fence = self.has_seen_fence or bool(self.ref(self.fence_ref))
            return await self.last_main()

    async def probe(self) -> None:
        """The least `refresh` that shows the mirror to work. It has the pins if their last fetch failed."""
        await self.refresh(pins=self._pins_are_stale, padded=True)

    async def require_push_access(self) -> None:
        await self._remote.require_push_access()

    @property
    def push_trouble(self) -> str | None:
        return self._remote.push_trouble

    async def peek_main(self) -> str | None:
        """The origin's main right now. It fetches nothing and waits for nothing."""
        return await self._remote.tip(self.branch)

    async def peek_branches(self, prefix: str) -> dict[str, str]:
        """The commits of the origin's branches whose plain names start so, right now."""
        folder = f"refs/heads/{prefix}"
        tips = await self._remote.tips(f"{folder}*")
        return {ref.removeprefix("refs/heads/"): tip for ref, tip in tips.items() if ref.startswith(folder)}

    async def peek_fence(self) -> str | None:
        """The origin's fence right now. Call it from one task only.

        It does not wait for a `refresh`. The gate's own fence is in `work` already, so nothing is downloaded.
        """
        return await self.peek(self.fence_ref)

    async def peek(self, ref: str) -> str | None:
        try:
            # `ls-remote` would make the host list every ref that it has.
            await self._remote.fetch(self.git_dir, "--write-fetch-head", ref)
        except OriginDown as error:
            if _NO_SUCH_REF in str(error):
                return None
            raise
        try:
            return (self.git_dir / "FETCH_HEAD").read_text().partition("\t")[0]
        except OSError as error:
            raise GitFailed(f"can't read what git fetched: {error}") from None

    async def default_branch(self) -> tuple[str, str]:
        """The ref that the origin's HEAD names, and its commit. Both are empty if there is none."""
        return await self._remote.head()

    def note_push(self, refspecs: Iterable[str]) -> None:
        """The origin has taken these from us, so the next `refresh` can copy them instead of fetching."""
        for refspec in refspecs:
            oid, _, name = refspec.removeprefix("+").partition(":")
            if oid:
                self._pushed[name] = oid
            else:
                self._pushed.pop(name, None)

    def ref(self, name: str) -> str | None:
        """The origin's value of it, at the last `refresh`."""
        return self._from_origin.ref(name)

    async def refs(self, folder: str) -> dict[str, str]:
        """Their values, at the last `refresh` that asked for them."""
        listed = await self._run(self._fetched, "for-each-ref", "--format=%(refname) %(objectname)", folder)
        return dict(line.decode(errors="replace").split(" ") for line in listed.splitlines())

    async def pins(self, folder: str) -> bytes:
        """`REF<NUL>COMMIT<NUL>MESSAGE<NUL>` for each ref of pins, at the last `refresh`."""
        fields = "--format=%(refname)%00%(object)%00%(contents)%00"
        return await self._run(self._fetched, "for-each-ref", fields, folder)

    def has(self, oid: str, kind: Literal["commit", "tree"] = "commit") -> bool:
        return self.objects.kind(oid) == kind

    async def require(self, commits: Iterable[str]) -> None:
        """Fetches approved commits, which a new leader may not have yet."""
        for problem in (await self.fetch(commit for commit in commits if not self.has(commit))).values():
            raise OriginDown(str(problem))

    async def require_tree(self, tree: str) -> None:
        """Looks on the disk, as `objects` may remember what is gone. Nothing in `work` is packed."""
        if not (self.git_dir / "objects" / tree[:2] / tree[2:]).exists() and not self._from_origin.kind(tree):
            await self.maintenance.repair()
            raise GitFailed(f"the mirror has lost the tree {tree}")

    async def spans(self, commits: Sequence[str], main: Main) -> dict[str, CommitSpan | TollgateError]:
        """What lies between main and each, or why it can't be approved."""
        problems = await self.fetch(commits)
        sound = [commit for commit in dict.fromkeys(commits) if commit not in problems]
        return {**problems, **await spans(self.git, self.ancestry, sound, main.history, self.repo.branch)}

    async def inspect(
        self, commits: Sequence[str], main: Main, earlier: Mapping[str, Inspected] | None = None
    ) -> list[Inspected | TollgateError]:
        """What approving each would bring in, or why it can't be approved. `earlier` results spare work."""
        found = await self.spans(commits, main)
        sound = {commit: span for commit, span in found.items() if isinstance(span, CommitSpan)}
        described = await describe(self.git, self.squashes, self.surveyor, sound, main.history, earlier or {})
        return [
            each if isinstance(each := found[commit], TollgateError) else described[commit]
            for commit in commits
        ]

    async def require_approvable(self, commit: str, main: Main) -> Inspected:
        """Gives one commit the checks of an approval. It raises `Conflict` if main has it."""
        (found,) = await self.inspect([commit], main)
        if isinstance(found, TollgateError):
            raise found
        if found.survey.paths is None:
            await self.surveyor.whole(found.base, commit)
        return found

    async def covers(self, main: Main, commit: str) -> tuple[str, ...]:
        """The commits between main and `commit`, newest first. Empty if main contains it."""
        await self.require([commit])
        return tuple(await self.ancestry.between([commit], [main.history]))

    async def git(self, *arguments: str, stdin: bytes = b"") -> bytes:
        return await self._run(self.git_dir, *arguments, stdin=stdin)

    async def push(self, *arguments: str) -> None:
        await self._remote.push(*arguments)

    async def _run(self, git_dir: Path, *arguments: str, stdin: bytes = b"") -> bytes:
        try:
            return await git(git_dir, *arguments, stdin=stdin, env=environment({"core.fsync": "none"}))
        except GitFailed:
            await self.maintenance.repair()
            raise

    async def _require_graph(self) -> None:
        try:
            await self.maintenance.require_graph()
        except GitFailed:
            await self.maintenance.repair()
            raise

    async def _fetch_refs(self, refspecs: tuple[str, ...], *, padded: bool) -> None:
        generation = self.generation
        try:
            await self._remote.fetch(self._fetched, "--prune", *refspecs, *(_PADDING if padded else ()))
        except OriginDown as error:
            self.maintenance.remove_partial_packs()
            if _NO_SUCH_REF in str(error):
                missing = f"the origin has no branch {self.repo.branch}: push it, or set repo.branch"
                raise OriginDown(missing) from None
            if "mismatched algorithms" in str(error):
                raise OriginDown("the origin is a SHA-256 repository, and the gate needs SHA-1 ids") from None
            if not is_local_fault(error, self._fetched):
                self._failures += 1
                await self._check_after(self._failures)
                raise
            self._local_faults[refspecs] += 1
            # Only once: if a new mirror fails too, the leader makes way.
            if self._local_faults[refspecs] == LOCAL_FAULTS_TO_REBUILD:
                await self.maintenance.rebuild(error)
            raise OriginDown(f"this coordinator's mirror is at fault, so it {error}") from None
        del self._local_faults[refspecs]
        self._failures = 0
        # Git leaves out a ref whose history is cut short, and reports success.
        if generation == self.generation and not self.ref(self.branch):
            raise OriginDown("the origin is a shallow clone: run `git fetch --unshallow` in it")

    async def _check_after(self, failures: int) -> None:
        """Git's words may not show whose fault it is. A check is slow, so the origin must answer first."""
        if failures % FAILURES_TO_CHECK == 0:
            with contextlib.suppress(OriginDown):
                await self.peek_main()
                await self.maintenance.repair()

    async def _copy_landings(self) -> None:
        tips = self._take_pushed(self.branch, self.fence_ref)
        known = [f"^{commit}" for name in (self.branch, self.fence_ref) if (commit := self.ref(name))]
        await self._copy(tips, [*tips.values(), *known], "--revs")

    async def _copy_pins(self) -> None:
        """Copies them by name, since a walk would compare the trees of all the queued commits."""
        tags = self._take_pushed(*(name for name in self._pushed if name.startswith(self.pins_folder)))
        held = [self.objects.target_of(tag) for tag in tags.values()]
        failed = self._take_pushed(*(name for name in self._pushed if name.startswith(self.failed_folder)))
        held += failed.values()
        await self._copy(tags | failed, [*tags.values(), *held, *map(self.objects.tree_of, held)])

    def _take_pushed(self, *names: str) -> dict[str, str]:
        taken = {name: self._pushed.pop(name) for name in names if name in self._pushed}
        return {name: oid for name, oid in taken.items() if self.objects.kind(oid)}

    async def _copy(self, refs: Mapping[str, str], wanted: Sequence[str], *options: str) -> None:
        if refs:
            command = ("pack-objects", *options, "--local", "--quiet", "--non-empty", "--delta-base-offset")
            stdin, target = "\n".join([*wanted, ""]).encode(), f"{self._fetched}/objects/pack/pack"
            await git(self.git_dir, *command, target, stdin=stdin, env=environment(PACKING))
            updates = "".join(f"update {name} {oid}\n" for name, oid in refs.items()).encode()
            await git(self._fetched, "update-ref", "--stdin", stdin=updates, env=environment(DURABLE_REFS))

    async def last_main(self) -> Main:
        """Main, as of the last `refresh`."""
        if not (commit := self.ref(self.branch)):
            raise GitFailed("the mirror is being rebuilt")
        return await self.main_at(commit, self.ref(self.fence_ref))

    async def main_at(self, commit: str, fence: str | None) -> Main:
        key = (commit, fence, self.generation)
        if not self._main or self._main[0] != key:
            recorded = fence and history.recorded(self.objects, fence)
            against = await self.squashes.history_of(commit, recorded or commit)
            self._main = key, Main(commit, self.objects.tree_of(commit), against)
        return self._main[1]
