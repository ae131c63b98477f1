"""The audit accepts a shard that ran again alone only on the gate's own terms."""

import pytest

from tests.audit.story import WORKERS, Story


def day(folder, *, movable=(1,), first="gone", to=WORKERS[1], moves=1, before=(), **plan):
    """Shard 1 of the build that lands began on `first`. Its result comes from the usual worker."""
    story = Story(folder)
    story.last("configured")["movable_shards"] = movable
    build = story.build(change := story.approve(), **plan)
    started = story.last("started")
    started["seats"][1] = {"worker": first, "machine": first}
    moved = {"type": "shard_moved", "shard": 1, "seat": {"worker": to, "machine": to}}
    between = [{"build": build, "at": started["at"], **event} for event in (*before, *[moved] * moves)]
    story.events[started["index"] : started["index"]] = between
    story.forget()
    story.land(build, change)
    return {breach.check for breach in story.audit().breaches}


def test_a_build_with_a_moved_shard_may_land(tmp_path):
    assert day(tmp_path) == set()


@pytest.mark.parametrize(
    ("check", "how"),
    [
        ("shards", {"movable": (0,)}),
        ("shards", {"moves": 2}),
        ("shards", {"first": WORKERS[1]}),
        ("shards", {"first": WORKERS[1], "to": "another"}),
        ("void", {"before": [{"type": "symptom_seen", "symptom": {"test": "a test"}}]}),
        ("control", {"purpose": "fix_search"}),
    ],
)
def test_any_other_move_is_caught(tmp_path, check, how):
    assert check in day(tmp_path, **how)
