"""An honest edit of the jobs file, in steps that tests can leave out or doctor."""

from tests.audit.story import Story

FILE = "jobs.toml"


def text(name: str) -> str:
    return f'\ufeff[[jobs]]\r\nname = "{name}"\r\ncommand = "test"\r\nshards = 2\r\nsealed = true\r\n'


def job_set(name: str) -> dict:
    return {"digest": name, "jobs": [{"name": name, "command": "test", "shards": 2, "secrets": ["KEY"]}]}


class Edit:
    def __init__(self, story: Story, edited: str = text("new")) -> None:
        self._story = story
        story.files = story.files | {FILE: text("old")}
        story.move_main(story.commit(story.files, story.main))
        story.configure("old", jobs_file=FILE, job_rules="rules", jobs=job_set("old"))
        story.record("jobs_defined", jobs=job_set("new"))
        # Unlike a story's other changes, it is written on a main that has the file.
        first, story.first = story.first, story.main
        self.change, story.first = story.approve(story.files | {FILE: edited}), first

    def passes(self, jobs: str = "new", *, is_waived: bool = False) -> "Edit":
        story = self._story
        story.job = jobs
        self.build = story.build(self.change)
        story.last("assembled").update(jobs="new", is_waived=is_waived)
        return self

    def beside_it(self, jobs: str = "old", outcome: str = "passed") -> "Edit":
        story = self._story
        story.job = jobs
        story.build(kind="scout", like=self.build, purpose="other_jobs", beside=self.build, outcome=outcome)
        story.last("assembled").update(jobs="new")
        return self

    def lands(self) -> None:
        self._story.land(self.build, self.change)
        self._story.job = "new"

    def tell(self) -> None:
        self.passes().beside_it().lands()
