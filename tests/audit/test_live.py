"""An audit of a gate that keeps working while it is read."""

from collections.abc import Callable
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from tests.audit.story import Story
from tollgate.audit.checks import audit
from tollgate.audit.evidence import Evidence, read_live
from tollgate.base.errors import TollgateError
from tollgate.cli.audit import _read_live


class Record:
    """Serves the story's record in one page. `before` and `after` happen around that moment."""

    def __init__(self, story: Story, before: Callable[[], object], after: Callable[[], object]) -> None:
        self.story, self.before, self.after = story, before, after

    async def get(self, path: str, after: int, limit: int) -> dict:
        if limit == 1:
            return {"events": [each for each in self.story.events if each["index"] > after][:1]}
        if after:
            return {"events": []}
        self.before()
        events = list(self.story.events)
        self.after()
        return {"events": events}


@pytest.fixture
def story(tmp_path) -> Story:
    story = Story(tmp_path / "origin.git")
    story.merge(story.approve())
    return story


async def read(story: Story, before=lambda: None, after=lambda: None) -> Evidence:
    origin = story.git.folder
    return await read_live(
        Record(story, before, after), f"file://{origin}", "main", origin.parent / "scratch"
    )


async def read_by_command(story: Story, before) -> Evidence:
    class WithStatus(Record):
        async def get(self, path: str, **query) -> dict:
            return await super().get(path, **query) if query else {}

    client, origin = nullcontext(WithStatus(story, before, list)), story.git.folder
    gate = SimpleNamespace(folder=None, name="default", client=lambda: client)
    return await _read_live(gate, f"file://{origin}", None, "main", origin.parent / "scratch")


async def test_landings_on_either_side_of_the_record_are_no_breach(story):
    def land():
        story.merge(story.approve())

    earlier = story.main
    seen = await read(story, land, land)
    assert (seen.earlier_main, seen.main) == (earlier, story.main)
    history, findings = audit(seen)
    assert (len(history.merges), findings.checked["content"], findings.breaches) == (2, 2, [])


async def test_a_landing_that_the_record_lacks_is_still_found(story):
    story.forget("landing_intended", "landed")
    assert [breach.check for breach in audit(await read(story))[1].breaches] == ["unexplained"]


async def test_a_rewind_during_the_audit_is_named(story):
    with pytest.raises(TollgateError, match="rewound main during the audit"):
        await read(story, after=lambda: story.set_main(story.first))


@pytest.mark.parametrize("when", ["between two pages", "after the last page"])
async def test_an_audit_that_spans_a_restore_could_not_run(story, when):
    restored = {"index": 10**9, "type": "elected", "epoch": 1}

    def restore():
        story.events[-3:] = [restored]

    with pytest.raises(TollgateError, match="restored or trimmed during the audit"):
        await read(story, lambda: story.events.extend([restored] * (when == "between two pages")), restore)


@pytest.mark.parametrize("what", ["push", "landing"])
@pytest.mark.parametrize("is_recorded", [False, True])
async def test_what_is_forced_off_during_the_audit_is_no_breach(story, what, is_recorded):
    earlier = story.main

    def come_and_go():
        if what == "push":
            story.move_main(story.commit({"x": "y"}, earlier))
        else:
            story.merge(id := story.approve())
            story.end_on_origin(id, "merged", merged_as=story.main)
        (story.move_main if is_recorded else story.set_main)(earlier)

    if is_recorded:
        assert not audit(await read_by_command(story, come_and_go))[1].breaches
    else:
        with pytest.raises(TollgateError, match="does not tell of that yet"):
            await read_by_command(story, come_and_go)


async def test_a_landing_that_never_reached_the_origin_is_still_a_breach(story):
    earlier = story.main
    story.merge(story.approve())
    story.set_main(earlier)
    assert "on-main" in [each.check for each in audit(await read_by_command(story, list))[1].breaches]


async def test_a_record_whose_end_is_held_back_is_not_audited(story):
    class HeldBack(Record):
        async def get(self, path: str, after: int, limit: int) -> dict:
            return await super().get(path, after, limit) | {"held_back": True}

    origin = story.git.folder
    with pytest.raises(TollgateError, match="until the origin has"):
        await read_live(HeldBack(story, list, list), str(origin), "main", origin.parent / "scratch")
