"""The origin of a gate that was given no repository: enough to try a first merge."""

from pathlib import Path

import pygit2
from pygit2.enums import FileMode

from tollgate.base.config import Repo

STARTER_JOB = "sh test.sh"
FILES = {
    "README.md": "A repository to try Tollgate on. Push a branch, and approve it.\n",
    "test.sh": "# The gate runs this on every change. Make it fail to see a change rejected.\necho ok\n",
}


def make_starter_repository(repo: Repo) -> Path:
    path = Path(repo.url)
    repository = pygit2.init_repository(path, bare=True, initial_head=repo.branch)
    if repository.head_is_unborn:
        tree = repository.TreeBuilder()
        for name, text in FILES.items():
            tree.insert(name, repository.create_blob(text.encode()), FileMode.BLOB)
        author = pygit2.Signature("Tollgate", "tollgate@localhost")
        repository.create_commit("HEAD", author, author, "Start\n", tree.write(), [])
    return path
