"""Which of a commit's workflow files could write a status, where Gitea won't list the commit's runs."""

from collections.abc import AsyncIterator

import msgspec
import yaml
from msgspec import Struct

from tollgate.forge.gitea.api import GiteaApi, segment

# Gitea uses only the first that exists.
FOLDERS = (".gitea/workflows", ".github/workflows")


class _Entry(Struct):
    name: str
    path: str
    sha: str
    type: str


class _Job(Struct):
    name: str = ""


class _Workflow(Struct):
    name: str = ""
    on: str | list[str] | dict[str, object] = ""
    jobs: dict[str, _Job] = {}

    def may_write(self, status: str, file: str) -> bool:
        """A status is `WORKFLOW / JOB (push)`. A matrix or an expression makes the rest of a job's name."""
        titles = [self.name] if self.name else ["", file]
        starts = (f"{title} / {job.name or id}" for title in titles for id, job in self.jobs.items())
        return "push" in self.on and any(
            status.startswith(each.partition("${{")[0].strip()) for each in starts
        )


class Workflows:
    def __init__(self, api: GiteaApi) -> None:
        self._api = api
        self._by_blob: dict[str, _Workflow] = {}

    async def writers(self, commit: str, statuses: set[str]) -> dict[str, list[str]]:
        """The paths of the files that could write each."""
        for folder in FOLDERS:
            if files := [(each, await self._read(commit, each)) async for each in self._in(commit, folder)]:
                break
        return {
            status: [file.path for file, workflow in files if workflow.may_write(status, file.name)]
            for status in statuses
        }

    async def _in(self, commit: str, folder: str) -> AsyncIterator[_Entry]:
        listing = f"{self._api.repo}/contents/{segment(folder)}?ref={commit}"
        for entry in await self._api.find(listing, list[_Entry]) or ():
            if entry.type == "dir":
                async for inner in self._in(commit, entry.path):
                    yield inner
            elif entry.type == "file" and entry.name.endswith((".yml", ".yaml")):
                yield entry

    async def _read(self, commit: str, file: _Entry) -> _Workflow:
        if file.sha not in self._by_blob:
            text = await self._api.send("GET", f"{self._api.repo}/raw/{segment(file.path)}?ref={commit}")
            try:
                # This loader makes only strings, so `on` does not become True.
                workflow = msgspec.convert(yaml.load(text, yaml.BaseLoader), _Workflow)
            except (yaml.YAMLError, msgspec.ValidationError, RecursionError):
                # Gitea starts no run for it either.
                workflow = _Workflow()
            self._by_blob[file.sha] = workflow
        return self._by_blob[file.sha]
