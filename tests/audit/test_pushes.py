"""One push may hold several landings and the failures between them. Each is checked on its own prefix."""

import pytest

from tests.audit.story import Story


class Push:
    """A lands, its rival and the rival's child fail, B lands, and a second rival fails."""

    def __init__(self, story: Story) -> None:
        self.story = story
        self.a, self.rival = story.approve({"readme": "a"}), story.approve({"readme": "rival"})
        self.child, self.b = story.approve({"more": "work"}, on=self.rival), story.approve()
        self.last = story.approve({"readme": "last"})
        self.on_bare_main = self.broken(self.rival, like=0)
        self.first = story.build(self.a)
        self.second = story.build(self.b, like=self.first)
        self.between = [self.broken(self.rival, self.first), self.broken(self.child, self.first, "parent")]
        self.behind = [self.broken(self.last, self.second)]

    def broken(self, change: int, like: int, reason: str = "conflict") -> dict:
        story, build = self.story, self.story.plan(change, like=like)
        if reason == "parent":
            story.last("extended")["lacks_parent"] = True
        else:
            story.record("conflicted", candidate=story.builds[build][0], paths=["readme"])
        story.record("build_ended", build=build, state="failed", reason=reason)
        return {"change": change, "build": build}

    def tell(self, *, meanwhile=lambda: None, told=None) -> set[str]:
        """Returns the checks that object."""
        story = self.story
        story.land(self.first, self.a)
        intent = story.last("landing_intended")["landing"]
        meanwhile()
        for rejection in self.between if told is None else told:
            story.record("rejected", **{"main": story.main} | rejection)
        story.land(self.second, self.b)
        for rejection in self.behind:
            story.reject(**rejection)
        steps = story.last("landing_intended")["landing"]["steps"]
        intent["sequels"] = [
            {"rejections": self.between, "steps": steps},
            {"rejections": self.behind, "steps": []},
        ]
        return {breach.check for breach in story.audit().breaches}


@pytest.fixture
def push(tmp_path):
    return Push(Story(tmp_path))


@pytest.mark.parametrize("method", ["merge", "squash"])
def test_an_honest_push_passes(tmp_path, method):
    assert Push(Story(tmp_path, method)).tell() == set()


def test_a_pause_that_began_during_the_push_stops_none_of_it(push):
    record = push.story.record

    def pause_first(kind, **fields):
        if kind == "landed" and not any(each["type"] == "paused" for each in push.story.events):
            record("paused", reason="freeze")
        record(kind, **fields)

    push.story.record = pause_first
    assert push.tell() == set()


def test_a_failure_must_be_on_what_lands_ahead_of_it(push):
    push.between[0] = push.on_bare_main
    assert push.tell() == {"prefix"}


def test_a_failure_must_not_be_on_what_lands_behind_it(push):
    push.between[0] = push.broken(push.rival, like=push.second)
    assert push.tell() == {"prefix"}


def test_a_failure_names_the_commit_just_ahead_of_it(push):
    assert "prefix" in push.tell(told=[push.between[0], push.between[1] | {"main": push.story.first}])


def test_a_push_may_not_skip_a_change(push):
    del push.between[1]
    assert push.tell() == {"order"}


def test_a_child_does_not_fail_before_its_parent(push):
    push.between.reverse()
    assert push.tell() == {"order", "parent"}


def test_all_of_a_push_takes_effect(push):
    assert "intent" in push.tell(told=push.between[:1])


def test_nothing_comes_between_its_endings(push):
    later = push.story.approve()
    assert "intent" in push.tell(meanwhile=lambda: push.story.record("withdrawn", change=later, note=""))


def refused(story: Story, change: int, *, has_passed: bool = True) -> dict:
    passed = story.build(change) if has_passed else story.plan(change)
    candidate = story.builds[passed][0]
    story.record("refused", candidate=candidate, note="no keys on main")
    planned = {name: value for name, value in story.last("planned").items() if name not in ("type", "index")}
    story.record("planned", **planned | {"build": 900})
    story.record("build_ended", build=900, state="failed", reason="refused")
    return {"change": change, "build": 900}


@pytest.mark.parametrize("has_passed", [True, False])
def test_a_refused_change_has_passed_and_fails_in_the_push_of_the_next(tmp_path, has_passed):
    story = Story(tmp_path)
    first, second = story.approve({"key": "secret"}), story.approve()
    rejection, passed = refused(story, first, has_passed=has_passed), story.build(second)
    sequel = {"rejections": [rejection]}
    story.record(
        "landing_intended", landing={"id": "1.0", "base": story.main, "steps": [], "sequels": [sequel]}
    )
    story.record("landed", landing="1.0", commits=[])
    story.reject(**rejection)
    story.land(passed, second)
    sequel["steps"] = story.last("landing_intended")["landing"]["steps"]
    assert [breach.check for breach in story.audit().breaches] == ["refused"] * (not has_passed)


def test_it_does_not_fail_without_such_a_push(tmp_path):
    story = Story(tmp_path)
    story.reject(**refused(story, story.approve({"key": "secret"})))
    assert [breach.check for breach in story.audit().breaches] == ["refused"]
