"""The audit works out by git which jobs a landing had to run."""

import pytest

from tests.audit.story import Story

JOBS = [
    {"name": "docs", "shards": 1, "paths": ["*.md", ".*.toml"]},
    {"name": "go", "shards": 1, "paths": ["*.go"]},
]
JOBS_FILE = """
[[jobs]]
name = "docs"
paths = ["*.md", ".*.toml"]
[[jobs]]
name = "go"
paths = ["*.go", "api.md"]
"""


@pytest.fixture
def story(tmp_path) -> Story:
    return Story(tmp_path / "origin.git")


def lands_without_go(story: Story, edits: dict, jobs_file: str | None = None) -> list[str]:
    story.record("paths_declared", job="job", jobs=JOBS, jobs_file=jobs_file)
    build = story.build(story.approve(edits))
    started = story.last("started")
    story.events.insert(story.events.index(started), started | {"type": "scoped", "skipped": [1]})
    del started["seats"][1], story.ran[-2:]
    story.forget("shard_ended")
    story.land(build, 1)
    return [str(each) for each in story.audit().breaches]


def test_a_landing_may_skip_a_job_that_its_diff_does_not_call_for(story):
    assert lands_without_go(story, {"notes.md": "new"}) == []
    assert story.audit().checked["jobs"]


@pytest.mark.parametrize("file", ["main.go", "Makefile"])
def test_it_may_not_skip_one_that_it_does(story, file):
    assert lands_without_go(story, {"notes.md": "new", file: "new"}) == [
        "promise 1, jobs: changes [1] landed on build 1, which skipped go"
    ]


@pytest.mark.parametrize(
    ("edits", "breaches"), [({"notes.md": "new"}, 0), ({"api.md": "new"}, 1), ({".jobs.toml": "# New"}, 1)]
)
def test_a_jobs_file_is_read_from_main_and_not_from_the_record(story, edits, breaches):
    story.files |= {".jobs.toml": JOBS_FILE}
    story.first = story.commit(story.files, story.main)
    story.move_main(story.first)
    edits = {".jobs.toml": JOBS_FILE} | edits
    assert len(lands_without_go(story, edits, ".jobs.toml")) == breaches
