"""Brings commits from the origin into the mirror by their ids, if git finds nothing wrong with them."""

import asyncio
import contextlib
import enum
import re
import tempfile
import time
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Sequence
from pathlib import Path
from statistics import median

from tollgate.base.errors import TollgateError
from tollgate.git.command import GitFailed, git, init_bare
from tollgate.git.mirror.maintenance import Maintenance
from tollgate.git.mirror.remote import OriginDown, Remote
from tollgate.git.objects import CACHED_FACTS
from tollgate.runtime.tasks import Notifier, race

ARRIVAL_POLL_SECONDS = 0.005
MOST_FETCHED_AT_ONCE = 500
MOST_HASHED_BYTES = 2**25
MOST_FETCHES = 16
# If a fetch of more commits is refused, the origin's refs tell which of them it has for certain.
FEW_COMMITS = 16
# So many of the other commits are fetched at once, since each may need a fetch of its own.
MOST_DOUBTFUL_FETCHES = 2
# A fetch of several commits that takes this long, and twice as long as usual, is made again in parts.
LEAST_WAIT_SECONDS = 0.25
SECONDS_A_COMMIT = 0.003
PARTS = 8
LARGE_PACK_BYTES = 4 * 2**20
KEPT_LARGE = 16
_REFUSED_COMMIT = re.compile(r"not our ref|unadvertised object|couldn't find remote ref|no such remote ref")
_FAULTY = re.compile(r"error: object ([0-9a-f]{40}): ")
_CHECKED_FILES = (b".gitattributes", b".gitmodules")
_MALFORMED = re.compile(r"fsck error|bad revision")


Problems = dict[str, TollgateError]


class NotOnOrigin(TollgateError):
    def __init__(self, commit: str) -> None:
        super().__init__(f"commit {commit} is not on the origin: push it first")


class _Again(enum.Enum):
    """Why several commits are to be fetched again, in parts."""

    SLOW = enum.auto()
    ABSENT = enum.auto()
    MALFORMED = enum.auto()


class Fetcher:
    """Commits that are asked for at the same moment share a fetch, and no commit is in two at once."""

    def __init__(
        self, remote: Remote, maintenance: Maintenance, on_failure: Callable[[int], Awaitable[None]]
    ) -> None:
        """`on_failure` is told how many fetches have failed in a row, since damage here may be the cause."""
        self._on_failure, self._failures = on_failure, 0
        self._remote, self._maintenance, self._from_origin = remote, maintenance, maintenance.from_origin
        # Each gives what is wrong with the commit, or raises if the fetch failed.
        self._arrivals: dict[str, asyncio.Future[TollgateError | None]] = {}
        self._unsent: list[str] = []
        self._slots = asyncio.Semaphore(MOST_FETCHES)
        self._doubtful_slots = asyncio.Semaphore(MOST_DOUBTFUL_FETCHES)
        self._seconds: deque[float] = deque([0.0], maxlen=9)
        self._last_fetched_at = 0.0
        # They came in large packs, and no ref of the mirror may lead to them yet.
        self._large: deque[str] = deque(maxlen=KEPT_LARGE)
        self._unfetched: list[str] = []
        # This has the generation of the mirror that was seen to have each commit.
        self._seen_in: dict[str, int] = {}
        self._failed = Notifier()

    async def fetch(self, commits: Iterable[str]) -> Problems:
        """Brings in those that never came from the origin. Returns what is wrong with any others."""
        problems: Problems = {}
        arrivals = {}
        for count, commit in enumerate(dict.fromkeys(commits), 1):
            if not _is_full_id(commit):
                problems[commit] = TollgateError("commit must be a full id: 40 lower-case hex digits")
            elif self._is_known(commit):
                pass
            elif arrival := self._arrivals.get(commit):
                arrivals[commit] = arrival
            elif not (kind := self._kinds([commit])[commit]):
                arrivals[commit] = self._ask_for(commit)
            elif kind != "commit":
                problems[commit] = _not_a_commit(commit, kind)
            if count % MOST_FETCHED_AT_ONCE == 0:
                await asyncio.sleep(0)
        for commit, arrival in arrivals.items():
            if problem := await asyncio.shield(arrival):
                problems[commit] = problem
        return problems

    def unasked(self, commits: Iterable[str]) -> list[str]:
        """Returns the commits that are neither here nor on their way."""
        kinds = self._kinds([each for each in commits if each not in self._arrivals])
        return [commit for commit, kind in kinds.items() if not kind]

    def start(self, unasked: Iterable[str]) -> None:
        for commit in unasked:
            self._ask_for(commit)

    async def next_unfetched(self) -> list[str]:
        """The commits of the next fetch that fails, for no fault of theirs."""
        await self._failed.wait()
        return self._unfetched

    async def refused(self, commits: list[str]) -> Problems:
        """Asks the origin for commits that are here already. It has nothing to send for those that it has."""
        try:
            with self._quarantine(commits) as quarantine:
                # Without a depth, git would see that it has them, and not ask.
                await self._remote.fetch(quarantine, "--depth=1", *commits)
        except OSError as error:
            raise OriginDown(f"can't ask the origin for commits: {error}") from None
        except OriginDown as error:
            if not _REFUSED_COMMIT.search(str(error)):
                raise
            if not (half := len(commits) // 2):
                return {commits[0]: NotOnOrigin(commits[0])}
            return await self.refused(commits[:half]) | await self.refused(commits[half:])
        return {}

    def _ask_for(self, commit: str) -> asyncio.Future[TollgateError | None]:
        if len(self._unsent) in (0, MOST_FETCHED_AT_ONCE):
            self._unsent = []
            self._maintenance.start(self._bring(self._unsent, self._slots))
        self._unsent.append(commit)
        arrival = self._arrivals[commit] = asyncio.get_running_loop().create_future()
        # Whoever asked may have gone by the time it fails.
        arrival.add_done_callback(asyncio.Future.exception)
        return arrival

    async def _bring(self, commits: list[str], slots: asyncio.Semaphore, *, is_part: bool = False) -> None:
        """Settles each one's arrival, whatever happens."""
        if commits is self._unsent:
            self._unsent = []
        try:
            async with slots:
                outcome = await race(self._try(commits), self._until_too_slow(commits, is_part=is_part))
            if isinstance(outcome, _Again):
                for part, its_slots in await self._parts(commits, slots, outcome):
                    self._maintenance.start(self._bring(part, its_slots, is_part=True))
                return
            outcome = outcome or await self._non_commits(commits)
        except BaseException as error:
            failure = error if isinstance(error, Exception) else OriginDown("the mirror is closing")
            for commit in commits:
                self._arrivals.pop(commit).set_exception(failure)
            if failure is not error:
                raise
        else:
            for commit in commits:
                self._arrivals.pop(commit).set_result(outcome.get(commit))

    async def _parts(
        self, commits: list[str], slots: asyncio.Semaphore, why: _Again
    ) -> list[tuple[list[str], asyncio.Semaphore]]:
        """A crowd of commits that nobody pushed must hold up neither their batch nor later fetches."""
        if why is _Again.ABSENT and slots is self._slots and len(commits) > FEW_COMMITS:
            tips = set((await self._remote.all_refs()).values())
            listed, doubtful = [c for c in commits if c in tips], [c for c in commits if c not in tips]
            if doubtful:
                return [(doubtful, self._doubtful_slots), *([(listed, slots)] if listed else [])]
        size = -(-len(commits) // (PARTS if why is _Again.SLOW or slots is self._doubtful_slots else 2))
        return [(commits[first : first + size], slots) for first in range(0, len(commits), size)]

    async def _until_too_slow(self, commits: list[str], *, is_part: bool) -> _Again:
        """Ends when a large commit seems to be holding up the others.

        A part is cut again only once another fetch has ended, which shows that the origin is not just slow.
        """
        began = time.monotonic()
        await asyncio.sleep(
            max(LEAST_WAIT_SECONDS, 2 * median(self._seconds)) + SECONDS_A_COMMIT * len(commits)
        )
        while len(commits) == 1 or (is_part and self._last_fetched_at < began):
            await asyncio.sleep(LEAST_WAIT_SECONDS)
        return _Again.SLOW

    async def _try(self, commits: list[str]) -> Problems | _Again:
        """Git does not say reliably which commit it objects to, so several are to be tried in parts."""
        began = time.monotonic()
        try:
            await self._fetch_checked(commits)
        except OriginDown as error:
            absent = _REFUSED_COMMIT.search(str(error))
            if not (absent or _MALFORMED.search(str(error))):
                self._failures, self._unfetched = self._failures + 1, commits
                self._failed.notify()
                await self._on_failure(self._failures)
                raise
            if len(commits) > 1:
                return _Again.ABSENT if absent else _Again.MALFORMED
            if absent:
                return {commits[0]: NotOnOrigin(commits[0])}
            detail = str(error).partition(": ")[2]
            return {commits[0]: TollgateError(f"commit {commits[0]} is refused by git: {detail}")}
        self._last_fetched_at, self._failures = time.monotonic(), 0
        self._seconds.append(self._last_fetched_at - began)
        return {}

    async def _non_commits(self, fetched: list[str]) -> Problems:
        problems = {}
        for commit, kind in self._kinds(fetched).items():
            if not kind:
                await self._maintenance.repair()
                raise GitFailed(f"the mirror can't read {commit}, which it has just fetched")
            if kind != "commit":
                problems[commit] = _not_a_commit(commit, kind)
        return problems

    def has(self, commit: str) -> bool:
        return self._is_known(commit) or not self.lacks([commit])

    def lacks(self, commits: Collection[str]) -> set[str]:
        """Returns the ids that are not here as commits."""
        kinds = self._kinds(list(commits))
        return {commit for commit in commits if kinds.get(commit) != "commit"}

    def _is_known(self, commit: str) -> bool:
        """No sweep takes what came from the origin, so git is not asked twice."""
        return self._seen_in.get(commit) == self._maintenance.generation

    def _kinds(self, ids: Sequence[str]) -> dict[str, str | None]:
        """Returns the kind of object for each id that is well formed."""
        if len(self._seen_in) > CACHED_FACTS:
            self._seen_in.clear()
        kinds: dict[str, str | None] = dict.fromkeys(filter(self._is_known, ids), "commit")
        unknown = [id for id in ids if id not in kinds and _is_full_id(id)]
        for id, kind in zip(unknown, self._from_origin.kinds(unknown), strict=True):
            kinds[id] = kind
            if kind == "commit":
                self._seen_in[id] = self._maintenance.generation
            elif kind and self._from_origin.size_of(bytes.fromhex(id)) <= MOST_HASHED_BYTES:
                # A damaged index may lead to another object. This then raises, and has the mirror checked.
                self._from_origin.read(bytes.fromhex(id))
        return kinds

    @contextlib.contextmanager
    def _quarantine(self, held: Iterable[str]) -> Iterator[Path]:
        """It borrows the mirror's objects. As its refs, `held` tell the origin what not to send."""
        with tempfile.TemporaryDirectory(dir=self._maintenance.scratch, ignore_cleanup_errors=True) as folder:
            init_bare(quarantine := Path(folder), borrow_from=self._maintenance.fetched)
            for commit in held:
                (quarantine / "refs" / commit).write_text(f"{commit}\n")
            yield quarantine

    async def _fetch_checked(self, commits: list[str]) -> None:
        """Git checks each object, and that all it names are here, before the pack joins the mirror.

        That keeps out what no worker could check out, such as a path through `.git`. It also makes needless
        the walk of the whole tree with which git ends a fetch, and which is most of its cost.
        `fetch.fsckObjects` would not do: it makes some of its checks only once the pack is in place.
        """
        fetched = self._maintenance.fetched
        try:
            with self._quarantine(filter(self.has, self._large)) as quarantine:
                await race(self._remote.fetch(quarantine, *commits), _pack_arrives(quarantine))
                for index in _indexes(quarantine):
                    pack = index.with_suffix(".pack")
                    await self._verify(quarantine, pack)
                    if pack.stat().st_size > LARGE_PACK_BYTES:
                        self._remote.negotiate_for_a_while()
                        self._large += commits
                    for file in (pack, index):
                        file.replace(fetched / "objects/pack" / file.name)
        except (GitFailed, OSError) as error:
            raise OriginDown(f"can't take the origin's objects: {error}") from None

    async def _verify(self, quarantine: Path, pack: Path) -> None:
        """Git also checks old objects: those that the pack's deltas rest on, and attribute files."""
        excused, listing = set[str](), quarantine / "excused"
        while True:
            listing.write_text("".join(f"{id}\n" for id in excused))
            try:
                strict = f"--strict=skiplist={listing.name}"
                await git(
                    quarantine,
                    "-C",
                    str(quarantine),
                    "index-pack",
                    "--verify",
                    strict,
                    "--threads=1",
                    str(pack),
                )
            except GitFailed as error:
                old = [id for id in set(_FAULTY.findall(str(error))) - excused if await self._is_old(id)]
                if not old:
                    raise
                excused.update(old)
            else:
                return

    async def _is_old(self, id: str) -> bool:
        """A file is checked for its name, so main must have it under such a name."""
        if (kind := self._from_origin.kind(id)) != "blob":
            return kind is not None
        branch = self._maintenance.branch
        files = (await git(self._maintenance.fetched, "ls-tree", "-r", "-z", branch)).split(b"\0")
        return any(id.encode() in file and file.endswith(_CHECKED_FILES) for file in files)


def _is_full_id(commit: str) -> bool:
    return bool(re.fullmatch(r"[0-9a-f]{40}", commit) and commit.strip("0"))


def _not_a_commit(id: str, kind: str) -> TollgateError:
    return TollgateError(f"{id} is a {kind}, not a commit")


def _indexes(git_dir: Path) -> list[Path]:
    """A pack is whole once its index is there."""
    return [path for path in (git_dir / "objects/pack").iterdir() if path.name.endswith(".idx")]


async def _pack_arrives(git_dir: Path) -> None:
    while not _indexes(git_dir):
        await asyncio.sleep(ARRIVAL_POLL_SECONDS)
