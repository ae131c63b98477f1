"""The origin keeps what earlier releases wrote, and they must not act on what this one writes."""

import json
from typing import Literal, get_args

import msgspec
import pytest

from tests.git.rig import FENCE
from tollgate.core import model
from tollgate.core.model import Build, Change, Ending
from tollgate.git.origin.fence import read_fence, write_fence
from tollgate.migrate.endings import decode_endings


class FenceOfEarlierReleases(msgspec.Struct):
    version: Literal[1] = 1


def ending(id, purpose):
    change = Change(id=id, commit="c", key=str(id), approved_at=1, place=id, state="merged")
    facts = {"base": "b", "base_depth": 0, "job": "j", "shards": 1, "planned_at": 1}
    return Ending(change, Build(id=id, kind="chain", candidate=id, change=id, purpose=purpose, **facts))


async def test_an_ending_keeps_the_purpose_of_its_build(leader):
    written = [ending(id, purpose) for id, purpose in enumerate(get_args(model.Purpose), 1)]
    await leader.origin.unpin(leader.mark, [], written)
    assert await leader.origin.read_endings(1) == written


def test_a_purpose_that_format_6_moved_goes_back_to_its_build():
    stored = [msgspec.to_builtins(ending(id, "queue")) for id in (1, 2)]
    stored[0]["purpose"] = "ladder"
    assert decode_endings(json.dumps(stored).encode()) == [ending(1, "ladder"), ending(2, "queue")]


async def test_an_earlier_release_can_not_read_a_fence_that_this_one_has_moved(leader):
    """It would catch up from endings that it misreads, and could land a change that was withdrawn."""
    objects = leader.mirror.objects
    old = read_fence(
        objects, FENCE, objects.write_commit(None, [], 'Old\n\n{"version": 1, "landing": "a"}\n')
    )
    body = objects.message_of(write_fence(objects, old.fence, None).commit).rpartition("\n\n")[2]
    assert json.loads(body)["landing"] == "a"
    with pytest.raises(msgspec.ValidationError):
        msgspec.json.decode(body, type=FenceOfEarlierReleases)
