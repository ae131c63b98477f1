"""What the forge's bridge may use of the leader: its service, its mirror and its store."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from tollgate.base.errors import Conflict, TollgateError
from tollgate.coordinator.landing.lander import Lander
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.service.approvals import Intake
from tollgate.coordinator.service.commands import Commands
from tollgate.coordinator.service.queries import Queries
from tollgate.coordinator.service.tries import Tries
from tollgate.core.side_builds.model import NEEDS_NO_JOB
from tollgate.core.state import State
from tollgate.git.commits import parse_landed
from tollgate.git.merge.merge_tree import Conflicted
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.inspection import Inspected
from tollgate.git.mirror.lost import lost_from
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.store.interface import Store, Term

RECENT_RESULTS = 50


class ServiceForForge:
    def __init__(
        self, intake: Intake, commands: Commands, queries: Queries, tries: Tries, state: State
    ) -> None:
        self._state = state
        # The last leader may have gone between one of the latest results and the telling of it.
        self._told = {*[*state.side_builds.ended][:-RECENT_RESULTS]}
        self.approve_pull_request, self.cap_for = intake.approve_pull_request, intake.cap_for
        self.pulls_due, self.stop_waiting = intake.places.pulls_due, intake.places.stop_waiting
        self.withdraw, self.hold = commands.withdraw, commands.hold
        self.change, self.by_key, self.changes = queries.change, queries.by_key, queries.changes
        self.latest, self.bringers = queries.latest, queries.bringers
        self.latest_of, self.tries = queries.latest_of, tries
        self.story, self.status = queries.story, queries.status

    @property
    def restored_at(self) -> float:
        return self._state.restored_at

    @property
    def index(self) -> int:
        return self._state.index

    def newly_advised(self) -> list[int]:
        ended = self._state.side_builds.ended
        new, self._told = [ended[id] for id in ended.keys() - self._told], {*ended}
        return sorted({each.change for each in new if each.change and each.note != NEEDS_NO_JOB})


@dataclass
class RowsForForge:
    _store: Store
    _term: Term

    async def get(self, keys: Sequence[str]) -> list[bytes | None]:
        return await self._store.get(keys)

    async def put(self, rows: Mapping[str, bytes]) -> None:
        await self._store.put(self._term, rows)


@dataclass
class CommitsForForge:
    _mirror: Mirror
    _merger: Merger
    _assembler: Assembler
    _lander: Lander

    async def confirm_main(self) -> None:
        await self._lander.confirm_main()

    def main(self) -> str:
        return self._assembler.require_main().commit

    async def lost_from(self, tips: Sequence[str]) -> list[str]:
        return [*await lost_from(self._mirror, tips, self._assembler.require_main())]

    async def covers(self, commit: str) -> tuple[str, ...]:
        span = (await self._mirror.spans([commit], self._assembler.require_main()))[commit]
        if isinstance(span, Conflict):
            return ()
        if isinstance(span, TollgateError):
            raise span
        return span.covers

    async def forked_at(self, commit: str) -> float:
        main = self._assembler.require_main().commit
        lacked = await self._mirror.ancestry.between([main], [commit], "--first-parent")
        forks = [*lacked.values()][-1][:1] if lacked else [main]
        return max((self._mirror.objects.commit(each).committed_at for each in forks), default=0)

    async def changed_paths(self, commit: str) -> list[str]:
        main = self._assembler.require_main()
        if not (found := await self._inspect(commit, main)):
            return []
        tree = await self._merged_tree(commit, main)
        pairs = [(found.base, commit), *([(main.tree, tree)] if tree else [])]
        lists = [await self._mirror.git("diff-tree", "-r", "-z", "--name-only", *pair) for pair in pairs]
        return [*dict.fromkeys(b"".join(lists).decode(errors="replace").split("\0")[:-1])]

    async def adds_nothing(self, commit: str) -> bool:
        main = self._assembler.require_main()
        return not await self._inspect(commit, main) or await self._merged_tree(commit, main) == main.tree

    async def has_work_of(self, commit: str, merged_as: str) -> bool:
        mirror, main = self._mirror, self._assembler.require_main()
        if not merged_as or await mirror.fetch([commit, merged_as]):
            return False
        tree = await self._merger.by_attributes_of(self._merger.start_from(main.history), merged_as, commit)
        if tree != mirror.objects.tree_of(merged_as):
            return await self.adds_nothing(commit)
        if await mirror.ancestry.holds(main.commit, merged_as):
            return not await self.is_undone(commit)
        # Either the gate has not read main since that merge, or it was forced off.
        tip = await mirror.peek_main()
        if tip and not await mirror.fetch([tip]) and await mirror.ancestry.holds(tip, merged_as):
            return True
        return await self.adds_nothing(commit)

    async def first_landed_with(self, commit: str) -> list[int]:
        mirror = self._mirror
        if not mirror.has(commit):
            return []
        main = self._assembler.require_main()
        later = await mirror.ancestry.between([main.history], [commit], "--ancestry-path")
        for each, parents in reversed(later.items()):
            landing = parents[0] if mirror.squashes.is_history(each) else each
            if landed := parse_landed(landing, "", mirror.objects.message_of(landing)):
                return [change.id for change in landed.changes]
        return []

    async def is_undone(self, commit: str) -> bool:
        main = self._assembler.require_main()
        await self._mirror.require([commit])
        # As a forge's button would merge it, which knows of no squashes.
        tree = await self._merger.by_attributes_of(self._merger.start_from(main.history), main.commit, commit)
        return not isinstance(tree, Conflicted) and tree != main.tree

    async def _inspect(self, commit: str, main: Main) -> Inspected | None:
        """Nobody may have approved it yet, so it gets an approval's checks. None if main has it."""
        try:
            return await self._mirror.require_approvable(commit, main)
        except Conflict:
            return None

    async def _merged_tree(self, commit: str, main: Main) -> str | None:
        merged = await self._merger.merge(self._merger.start_from(main.history), commit, main.history)
        if isinstance(merged, Conflicted):
            return None
        return merged.tree
