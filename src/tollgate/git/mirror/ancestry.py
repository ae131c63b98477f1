"""Every question of which commit contains which. No answer depends on a commit's date.

`git rev-list A ^B` stops by dates, and lists commits of B if a clock was wrong. With `--topo-order` and a
commit graph it goes by generations, and is exact. Any graph will do: git reads what is newer in full.
`git merge-base` is exact as it is.
"""

from collections.abc import Awaitable, Callable, Iterable

from tollgate.git.command import GitFailed, Run


class Ancestry:
    def __init__(self, git: Run, require_graph: Callable[[], Awaitable[None]]) -> None:
        self._git, self._require_graph = git, require_graph

    async def between(
        self, tips: Iterable[str], without: Iterable[str], *options: str, limit: int = -1
    ) -> dict[str, list[str]]:
        """The parents of each commit that `tips` have and `without` have not, children first."""
        asked = "".join([*(f"{tip}\n" for tip in tips), *(f"^{tip}\n" for tip in without)]).encode()
        await self._require_graph()
        exact = ("--stdin", "--parents", "--topo-order", f"--max-count={limit}")
        output = await self._git("rev-list", *exact, *options, stdin=asked)
        return {commit: parents for commit, *parents in map(str.split, output.decode().splitlines())}

    async def line(self, tip: str, base: str) -> list[str]:
        """The commits by which a branch went from `base` to `tip`, oldest first.

        It follows first parents, except where only another leads to `base`, as after someone's `git pull`.
        """
        graph, leading, line = await self.between([tip], [base]), {base}, list[str]()
        for commit in reversed(graph):
            if not leading.isdisjoint(graph[commit]):
                leading.add(commit)
        while tip in graph:
            line.append(tip)
            tip = min(graph[tip], key=lambda parent: parent not in leading, default="")
        return line[::-1]

    async def holds(self, tip: str, commit: str) -> bool:
        return not await self.between([commit], [tip], limit=1)

    async def merge_bases(self, commit: str, heads: Iterable[str]) -> list[str]:
        """The merge bases of `commit` and all `heads` together. Empty if they have no history in common."""
        return await self._merge_base("--all", commit, *heads)

    async def below_all(self, commits: Iterable[str]) -> list[str]:
        """A commit that each of them contains, if there is one."""
        return await self._merge_base("--octopus", *commits)

    async def independent(self, commits: Iterable[str]) -> list[str]:
        """Returns the commits that no other one contains."""
        return await self._merge_base("--independent", *commits)

    async def _merge_base(self, *arguments: str) -> list[str]:
        try:
            return (await self._git("merge-base", *arguments)).decode().split()
        except GitFailed as error:
            if error.exit_status != 1 or "Could not read" in str(error):
                raise
            return []
