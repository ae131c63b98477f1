"""Which jobs a diff calls for. Git's own pathspecs are the reference."""

import asyncio
import functools
import os
import random
import subprocess
from collections import Counter

import pytest

from tollgate.audit.job_checks import pathspecs_of
from tollgate.base.config import Job
from tollgate.base.globs import mistake_in
from tollgate.git.touched import Touched

FILE, PROGRAM, SUBMODULE = "100644", "100755", "160000"


class Trees:
    def __init__(self, folder):
        self._folder, self.reads = folder, Counter()
        self.git("init", "--quiet", "--bare")
        self._blob = self.git("hash-object", "-w", "--stdin").decode().strip()

    def git(self, *arguments, feed=b""):
        environment = {"PATH": os.environ["PATH"], "GIT_DIR": ".", "GIT_CONFIG_NOSYSTEM": "1"}
        run = subprocess.run(
            ["git", *arguments],
            cwd=self._folder,
            env=environment,
            input=feed,
            capture_output=True,
            check=True,
        )
        return run.stdout

    def of(self, *paths, mode=FILE):
        self.git("read-tree", "--empty")
        lines = "".join(f"{mode} {self._blob}\t{path}\0" for path in paths)
        self.git("update-index", "-z", "--index-info", feed=lines.encode())
        return self.git("write-tree").decode().strip()

    def read(self, id):
        self.reads[id] += 1
        return self.git("cat-file", "tree", id.hex())

    def jobs(self, jobs, *steps, jobs_file=None):
        return asyncio.run(Touched(jobs, jobs_file, self.read).jobs(*steps))


@pytest.fixture
def trees(tmp_path):
    return Trees(tmp_path)


def job(name, *paths, **more):
    return Job(name=name, command="true", paths=paths or None, **more)


JOBS = (job("go", "go/**", "**/*.proto"), job("py", "py"), job("docs", "docs/", "*.md", ".*.toml"))
ALL = {"go", "py", "docs"}


@pytest.mark.parametrize(
    ("old", "new", "called"),
    [
        ([], ["README.md", "docs/a/b"], {"docs"}),
        (["go/a"], [], {"go"}),
        (["go/a"], ["docs/a"], {"go", "docs"}),
        (["Makefile"], ["docs/Makefile"], ALL),
        ([], ["docs/api.proto"], {"go", "docs"}),
        ([], ["other/README.md"], ALL),
        (["docs/a"], ["docs"], ALL),
        ([], [".other.toml"], {"docs"}),
        ([], [".tollgate.toml"], ALL),
        (["go/a"], ["go/a"], ALL),
    ],
)
def test_each_name_on_either_side_counts(trees, old, new, called):
    assert trees.jobs(JOBS, (trees.of(*old), trees.of(*new)), jobs_file=".tollgate.toml") == called


@pytest.mark.parametrize("pattern", ["packages/*/src", "packages/*", "**/src", "*"])
def test_a_wildcard_that_matches_a_folder_calls_for_its_job_but_vouches_for_no_file_in_it(trees, pattern):
    jobs, empty = (job("own", pattern), job("lint", "**/*.ts"), job("other", "other")), trees.of()
    assert trees.jobs(jobs, (empty, trees.of("packages/p/src/a.ts"))) == {"own", "lint"}
    assert trees.jobs(jobs, (empty, trees.of("packages/p/src/a.css"))) == {"own", "lint", "other"}


def test_a_new_mode_is_an_edit(trees):
    assert trees.jobs(JOBS, (trees.of("py/a"), trees.of("py/a", mode=PROGRAM))) == {"py"}


def test_a_submodule_may_hold_any_file(trees):
    assert trees.jobs(JOBS, (trees.of(), trees.of("docs/theme", mode=SUBMODULE))) == {"go", "docs"}


def test_a_change_that_is_undone_still_counts(trees):
    base, edited, undone = trees.of(), trees.of("go/a"), trees.of("docs/a")
    assert trees.jobs(JOBS, (base, undone), (edited, undone)) == {"go", "docs"}


def test_a_job_without_a_vote_vouches_for_no_file(trees):
    jobs = (*JOBS, job("spelling", "**", voting=False), job("links", "site/**", voting=False))
    assert trees.jobs(jobs, (trees.of(), trees.of("docs/a"))) == {"docs", "spelling"}
    assert trees.jobs(jobs, (trees.of(), trees.of("docs/a", "Makefile"))) == {*ALL, "spelling", "links"}


def test_a_huge_diff_opens_only_the_folders_that_matter_and_those_once(trees):
    files = [f"py/{folder}/{folder}-{file}" for folder in range(30) for file in range(100)]
    old, new, later = trees.of(), trees.of(*files), trees.of(*files, "docs/a")
    assert trees.jobs(JOBS[1:], (old, new)) == {"py"}
    assert trees.reads.total() == 2
    trees.reads.clear()
    assert trees.jobs(JOBS, (old, new), (old, later)) == {"py", "docs"}
    assert max(count for id, count in trees.reads.items() if id.hex() != old) == 1


def test_a_path_may_be_deeper_than_pythons_stack():
    def read(id):
        depth = int.from_bytes(id)
        return (
            b"40000 d\0" + (depth - 1).to_bytes(20)
            if depth > 1
            else b"100644 a.proto\0" + id
            if depth
            else b""
        )

    assert asyncio.run(Touched(JOBS, None, read).jobs(("0" * 40, f"{2000:040x}"))) == {"go"}


def test_patterns_match_what_gits_do(trees):
    chance = random.Random(0)
    names = ["a", "b", "ab", ".a", "a.go", "é", "[a]", "a b", "A", "-"]
    forms = [
        *names,
        "*",
        "**",
        "**",
        "*.go",
        "a*",
        "?",
        "??",
        "[ab]",
        "[!a]",
        "[^a]",
        "[a-c]*",
        "[[]a]",
        "[a-]",
    ]
    paths = {"/".join(chance.choices(names, k=chance.randint(1, 3))) for _ in range(60)}
    empty, outcomes = trees.of(), Counter()
    one_file = {path: trees.of(path) for path in sorted(paths)}
    read = functools.cache(trees.read)
    for _ in range(300):
        pattern = "/".join(chance.choices(forms, k=chance.randint(1, 3))) + "/" * (chance.random() < 0.1)
        if mistake_in(pattern):
            continue
        pathspecs = pathspecs_of([pattern])
        feed = "".join(f"{empty} {tree}\n" for tree in one_file.values()).encode()
        by_git = trees.git("diff-tree", "--stdin", "-r", "-z", "--name-only", "--", *pathspecs, feed=feed)
        matched = {each.rpartition("\n")[2] for each in by_git.decode().split("\0")}
        jobs = (job("asked", pattern), job("rest", "**"), job("never", "never"))
        touched = Touched(jobs, None, read)

        async def ours(touched=touched):
            return {path for path, tree in one_file.items() if "asked" in await touched.jobs((empty, tree))}

        assert asyncio.run(ours()) == matched - {""}, pattern
        outcomes[len(matched) > 1] += 1
    assert min(outcomes.values()) > 50


@pytest.mark.parametrize(
    "pattern",
    [
        "!docs/**",
        ":(icase)a",
        "/src",
        "./src",
        "a/../b",
        "a//b",
        "**.go",
        "*.{js,ts}",
        "a\\*",
        "src/*/",
        "[a",
        "[z-a]",
        " a",
    ],
)
def test_a_pattern_that_would_not_match_what_it_seems_to_is_refused(pattern):
    with pytest.raises(ValueError, match="in paths"):
        job("test", pattern)
