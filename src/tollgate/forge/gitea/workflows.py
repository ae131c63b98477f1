"""Which of a commit's workflow files, and how many of their jobs, could write a status."""

import itertools
import math
import re
from collections.abc import AsyncIterator

import msgspec
import yaml
from msgspec import UNSET, Struct, UnsetType

from tollgate.forge.ci_reports import CI_BRANCHES
from tollgate.forge.gitea.api import GiteaApi, segment

# Gitea uses only the first that exists.
FOLDERS = (".gitea/workflows", ".github/workflows")
KEPT_TREES = 500
MOST_NAMED_LEGS = 1000
_MATRIX_VALUE = re.compile(r"\$\{\{\s*matrix\.([\w-]+)\s*\}\}")


class _Entry(Struct):
    path: str
    sha: str
    type: str
    mode: str

    @property
    def name(self) -> str:
        return self.path.rpartition("/")[2]


class _Tree(Struct):
    total_count: int
    tree: list[_Entry] | None = None


class _Loader(yaml.SafeLoader):
    """It leaves words and numbers as strings, so `on` does not become True."""


_Loader.yaml_implicit_resolvers = {
    first: [each for each in resolvers if each[0].endswith((":merge", ":null"))]
    for first, resolvers in yaml.SafeLoader.yaml_implicit_resolvers.items()
}
_Patterns = str | list[str] | None


class _Push(Struct, rename="kebab"):
    branches: _Patterns = None
    branches_ignore: _Patterns = None
    tags: _Patterns = None

    @property
    def may_take_a_build(self) -> bool:
        """Of a pattern, only the plain start is compared."""
        if f"{CI_BRANCHES}**" in _listed(self.branches_ignore):
            return False
        if starts := [re.split(r".?[?+]|[^\w/-]", each)[0] for each in _listed(self.branches)]:
            return any(CI_BRANCHES.startswith(each) or each.startswith(CI_BRANCHES) for each in starts)
        return not (self.tags and self.branches is None and self.branches_ignore is None)


class _Events(Struct):
    push: _Push | UnsetType | None = UNSET


class _Job(Struct):
    name: str | None = None
    strategy: object = None

    def pattern(self, id: str) -> str:
        """An expression may give any text, and a matrix adds its values."""
        plain = re.split(r"(?s)\s*\$\{\{.*\}\}\s*", self.name or id)
        return ".*".join(map(re.escape, plain)) + (r"( \(.*\))?" if self.strategy else "")

    @property
    def _matrix(self) -> dict[str, list[object]] | None:
        """None if an expression makes some of it."""
        matrix = self.strategy.get("matrix", {}) if isinstance(self.strategy, dict) else self.strategy or {}
        if isinstance(matrix, dict) and all(isinstance(each, list) for each in matrix.values()):
            return matrix
        return None

    @property
    def most_legs(self) -> float:
        if (matrix := self._matrix) is None:
            return math.inf
        axes = [len(values) for key, values in matrix.items() if key not in ("include", "exclude")]
        return max(1, (math.prod(axes) if axes else 0) + len(matrix.get("include", ())))

    @property
    def names_each_leg(self) -> bool:
        """Gitea adds a leg's values only to a name that has no expression."""
        if not self.name or self.most_legs == 1 or "${{" not in self.name:
            return True
        if not (matrix := self._matrix) or self.most_legs > MOST_NAMED_LEGS:
            return False
        # Whatever `exclude` removes or `include` only extends, the true legs are among these.
        axes = {key: values for key, values in matrix.items() if key not in ("include", "exclude")}
        legs = [dict(zip(axes, each, strict=True)) for each in itertools.product(*axes.values()) if each]
        names = {_name_of_leg(self.name, leg) for leg in (*legs, *matrix.get("include", ()))}
        return len(names - {None}) == self.most_legs


def _name_of_leg(name: str, leg: object) -> str | None:
    """The same for any two that Gitea may name alike. None unless plain values of the leg make it."""

    def value(expression: re.Match[str]) -> str:
        if not (isinstance(leg, dict) and isinstance(found := leg.get(expression[1]), str)):
            return expression[0]
        try:
            # Unless it is quoted, 3.10 is 3.1.
            return f"{float(found):g}"
        except ValueError:
            return found

    named = _MATRIX_VALUE.sub(value, name)
    return None if "${{" in named else named.strip().casefold()


class _Workflow(Struct):
    name: str | None = None
    on: str | list[str] | _Events = ""
    jobs: dict[str, _Job] = {}

    def may_write(self, status: str, file: str) -> bool:
        return self._may_take_a_build() and bool(self._writers(status, file))

    def may_have_more(self, status: str, file: str, begun: int) -> bool:
        first, *others = self._writers(status, file)
        is_alone = first.names_each_leg and not others
        return not is_alone and begun < sum(job.most_legs for job in self.jobs.values())

    def _writers(self, status: str, file: str) -> list[_Job]:
        """A status is `WORKFLOW / JOB (push)`."""
        starts = [re.escape(f"{title} / ".lstrip()) for title in ([self.name] if self.name else ["", file])]
        return [
            job
            for id, job in self.jobs.items()
            if re.fullmatch(rf"(?s)({'|'.join(starts)}){job.pattern(id)} \(push\)", status)
        ]

    def _may_take_a_build(self) -> bool:
        if isinstance(self.on, _Events):
            return self.on.push is not UNSET and (self.on.push or _Push()).may_take_a_build
        return "push" in self.on


class _Unparsed(Struct):
    """Gitea's parser takes YAML that PyYAML refuses, so such a file may run."""

    text: bytes

    def may_write(self, status: str, file: str) -> bool:
        title = f" {status}".partition(" / ")[0].strip()
        return title == file or title.encode() in self.text


class Workflows:
    def __init__(self, api: GiteaApi) -> None:
        self._api = api
        self._by_tree: dict[str, list[_Entry]] = {}
        self._by_blob: dict[str, _Workflow | _Unparsed] = {}

    async def writers(self, commit: str, statuses: set[str]) -> dict[str, list[str]]:
        """The paths of the files that could write each."""
        files = await self._files(commit)
        return {
            status: [
                f"{file.path} (which the gate can't parse)" if isinstance(workflow, _Unparsed) else file.path
                for file, workflow in files
                if workflow.may_write(status, file.name)
            ]
            for status in statuses
        }

    async def may_have_more(self, commit: str, status: str, begun: int) -> bool:
        """Whether another job may yet write that status, when so many jobs of its run have begun."""
        writers = [
            (file, each) for file, each in await self._files(commit) if each.may_write(status, file.name)
        ]
        return not writers or any(
            isinstance(each, _Unparsed) or each.may_have_more(status, file.name, begun)
            for file, each in writers
        )

    async def _files(self, commit: str) -> list[tuple[_Entry, _Workflow | _Unparsed]]:
        found = [each async for each in self._in(commit)]
        for folder in FOLDERS:
            if files := [each for each in found if each.path.startswith(f"{folder}/")]:
                break
        return [(each, await self._read(commit, each)) for each in files]

    async def _in(self, tree: str, prefix: str = "") -> AsyncIterator[_Entry]:
        for entry in await self._entries(tree):
            path = prefix + entry.path
            is_inside = path.startswith(tuple(f"{each}/" for each in FOLDERS))
            if entry.type == "tree" and (
                is_inside or any(f"{each}/".startswith(f"{path}/") for each in FOLDERS)
            ):
                async for inner in self._in(entry.sha, f"{path}/"):
                    yield inner
            elif is_inside and entry.mode.startswith("100") and path.endswith((".yml", ".yaml")):
                yield msgspec.structs.replace(entry, path=path)

    async def _entries(self, tree: str) -> list[_Entry]:
        """Not by `contents`, whose reply has the dates of commits, which Gitea may be unable to write."""
        if (entries := self._by_tree.pop(tree, None)) is None:
            entries = []
            for page in itertools.count(1):
                listing = await self._api.get(f"{self._api.repo}/git/trees/{tree}?page={page}", _Tree)
                entries += listing.tree or ()
                if not listing.tree or len(entries) >= listing.total_count:
                    break
        self._by_tree[tree] = entries
        if len(self._by_tree) > KEPT_TREES:
            del self._by_tree[next(iter(self._by_tree))]
        return entries

    async def _read(self, commit: str, file: _Entry) -> _Workflow | _Unparsed:
        if file.sha not in self._by_blob:
            text = await self._api.send("GET", f"{self._api.repo}/raw/{segment(file.path)}?ref={commit}")
            self._by_blob[file.sha] = _parse(text)
        return self._by_blob[file.sha]


def _parse(text: bytes) -> _Workflow | _Unparsed:
    try:
        return msgspec.convert(next(yaml.load_all(text, _Loader), None) or {}, _Workflow)
    except (yaml.YAMLError, ValueError, LookupError, AttributeError, RecursionError):
        # PyYAML raises the plain ones for a value that does not fit its tag.
        return _Unparsed(text)


def _listed(patterns: _Patterns) -> list[str]:
    return [patterns] if isinstance(patterns, str) else patterns or []
