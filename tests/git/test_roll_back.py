"""Release 0.4.0 must be able to read every ending on the origin."""

import json
from typing import get_args

import msgspec

from tests.git.rig import FENCE
from tollgate.core import model
from tollgate.core.model import Build, Change, Ending
from tollgate.git.origin import endings
from tollgate.git.origin.roll_back import mend_endings

# Of each kind of name that an ending holds, those that the release knows.
KNOWN_TO_0_4 = {
    "ChangeState": {"queued", "merged", "failed", "withdrawn"},
    "BuildKind": {"chain", "scout", "main"},
    "BuildState": {"waiting", "running", "passed", "failed", "cancelled", "lost"},
    "Reason": {"tests", "conflict", "parent", "timeout", "unbuildable"},
    "Outcome": {"passed", "failed", "timeout"},
}
PURPOSES_OF_0_4 = {"queue", "control", "fix_search", "partner"}


async def end_one_for_each_purpose(leader):
    written = []
    for id, purpose in enumerate(get_args(model.Purpose), 1):
        change = Change(id=id, commit="c", key=str(id), approved_at=1, place=id, state="merged")
        facts = {"base": "b", "base_depth": 0, "job": "j", "shards": 1, "planned_at": 1}
        written.append(
            Ending(change, Build(id=id, kind="chain", candidate=id, change=id, purpose=purpose, **facts))
        )
        await leader.origin.unpin(leader.mark, [], written[-1:])
    return written


def purposes_on(host):
    bodies = host.git("log", "--format=%b", "--grep=^Tollgate's endings", FENCE).split()
    return {each["build"].get("purpose", "queue") for body in bodies for each in json.loads(body)}


def test_an_ending_holds_no_other_name_that_is_new():
    assert {name: set(get_args(getattr(model, name))) for name in KNOWN_TO_0_4} == KNOWN_TO_0_4


async def test_a_later_purpose_is_kept_where_that_release_does_not_look(leaders, host):
    written = await end_one_for_each_purpose(leader := await leaders.next())
    assert purposes_on(host) == PURPOSES_OF_0_4
    assert await leader.origin.read_endings(1) == written


async def test_endings_that_0_5_wrote_are_mended_and_the_earlier_ones_stay(leaders, host, monkeypatch):
    with monkeypatch.context() as as_0_5:
        as_0_5.setattr(endings, "_for_any_release", lambda ending: ending)
        written = await end_one_for_each_purpose(leader := await leaders.next())
    before = await leader.origin.read_fence()
    readable = host.git("rev-list", FENCE).split()[-len(PURPOSES_OF_0_4) :]
    mirror = (await leaders.standby()).mirror
    assert [await mend_endings(mirror) for _ in range(2)] == [True, False]
    assert purposes_on(host) == PURPOSES_OF_0_4
    assert host.git("rev-list", FENCE).split()[-len(readable) :] == readable
    assert await leader.origin.read_endings(1) == written
    assert msgspec.structs.replace(await leader.origin.read_fence(), endings=before.endings) == before
