"""Orders of events that a forge gives only in a race."""

import pytest

from tollgate.base.config import ForgeSettings
from tollgate.forge.interface import Event, Pull
from tollgate.forge.timeline import Timeline

OLD, HEAD = "a" * 40, "b" * 40
LABEL = {"kind": "label", "text": "Ship"}


def push(commit):
    return {"kind": "push", "commit": commit}


def say(text):
    return {"kind": "comment", "text": text}


TIMELINES = {
    "after the push": ([push(HEAD), say("/merge")], [True]),
    "with a remark below": ([push(HEAD), say("/merge\r\nThanks!")], [True]),
    "before the push": ([push(OLD), say("/merge"), push(HEAD)], [False]),
    "the push is not recorded yet": ([push(OLD), say("/merge")], [False]),
    "a force push wiped the earlier one": ([say("/merge"), push(HEAD)], [False]),
    "the full id needs no record": ([push(OLD), say(f"/merge {HEAD}")], [True]),
    "a short id could be forged later": ([say(f"/merge {HEAD[:10]}"), push(HEAD)], [False]),
    "another commit is named": ([push(HEAD), say(f"/merge {OLD[:10]}")], [False]),
    "retargeted between two": (
        [push(HEAD), say("/merge"), {"kind": "retarget"}, say("/merge")],
        [False, True],
    ),
    "only mentioned": ([push(HEAD), say("Shall I\n/merge"), say("> /merge"), say("/merged/it")], []),
    "with more on its line": ([push(HEAD), say("/merge later")], [False]),
    "a label on each side of the push": ([push(OLD), LABEL, push(HEAD), LABEL], [False, True]),
}


@pytest.mark.parametrize("name", TIMELINES)
def test_a_request_to_merge_stands_only_for_the_commit_that_was_there(name):
    entries, standing = TIMELINES[name]
    events = tuple(Event(id=str(id), at=0, by="rob", **entry) for id, entry in enumerate(entries))
    settings = ForgeSettings(url="http://127.0.0.1", repo="a/b", label="ship")
    signals = Timeline(Pull(number=1, state="open", head=HEAD, events=events), settings).signals({"rob"})
    assert [not signal.void for signal in signals] == standing
