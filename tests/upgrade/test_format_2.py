"""What release 0.2.0 really wrote, in the store and on the origin, opens whole. See make_fixture.py."""

import msgspec
import pytest

from tests.upgrade.make_fixture import METHODS, events
from tollgate.core.apply import apply
from tollgate.core.model import Pause
from tollgate.core.records import FORMAT, record_decoder
from tollgate.core.state import State
from tollgate.migrate.snapshot import upgrade_snapshot

STORED_FORMAT = 2


@pytest.mark.parametrize("old", METHODS, indirect=True)
def test_a_live_queue_opens_whole(old):
    old.install()
    old.gate.cli("up")
    old.check_answers()
    # This is the record at which 0.2.0 stops reading, and so refuses to lead.
    assert [event["format"] for event in events(old.gate.api) if event["type"] == "elected"] == [2, FORMAT]
    old.check_that_the_queue_lands()


@pytest.mark.parametrize("origin", ["as it was", "upgraded since"])
def test_a_backup_of_format_2_catches_up(old, origin):
    def has_pinned_the_key():
        return "a second key" in old.project.origin_git("for-each-ref", "--format=%(contents)")

    old.start_from_early_backup(origin, has_pinned_the_key, stops_all=True)
    api = old.gate.api

    assert "caught up from the origin" in api.status()["paused"]
    for change in old.answers["changes"]:
        state = "merged" if change["key"] == "in-doubt" else change["state"]
        assert api.change(change["id"])["state"] == state
    if origin == "upgraded since":
        parent = api.change(old.ids["parent"])
        assert api.ask("DELETE", f"/v1/changes/{parent['id']}")[0] == 200
        assert api.approve(parent["commit"], key="a second key") == parent["id"]


ADMIN, DEADLY = Pause("admin", "a freeze", by="ada"), Pause("deadly_builds", "deaths", change=0)
RESTORED = Pause("restored", "check it")
OF_AN_ADMIN = {"paused": "a freeze", "paused_by": "ada"}


@pytest.mark.parametrize(
    ("fields", "pauses"),
    [
        ({"paused": None, "paused_by": "ada", "shown_pause": "too few workers"}, []),
        (OF_AN_ADMIN, [ADMIN]),
        ({"paused": "deaths", "paused_over": 0, "paused_anyway": ["a freeze", "ada"]}, [ADMIN, DEADLY]),
        (OF_AN_ADMIN | {"restore_pause": "check it"}, [ADMIN, RESTORED]),
        (OF_AN_ADMIN | {"restore_pause": "check it", "paused_since_restore": True}, [RESTORED, ADMIN]),
    ],
)
def test_an_old_snapshot_keeps_its_pauses_in_their_order(fields, pauses):
    line = msgspec.json.encode({"format": 2, **fields})
    upgrade_snapshot(state := msgspec.json.decode(line, type=State), line)
    assert state.pauses == pauses


def test_format_4_keeps_its_pauses_and_their_ids_and_its_records_replay_as_they_did():
    old = {"restored": {"kind": "restored", "id": 4}, "admin": {"kind": "admin", "id": 7, "outlasted": True}}
    line = msgspec.json.encode({"format": 4, "index": 8, "pauses": old})
    upgrade_snapshot(state := msgspec.json.decode(line, type=State), line)
    assert state.pauses == [Pause("restored", id=4), Pause("admin", id=7)]
    apply(state, record_decoder.decode(b'{"type": "paused", "at": 1, "reason": "it replaces the other"}'))
    assert [each.id for each in state.pauses] == [4, 9]
    apply(state, record_decoder.decode(b'{"type": "resumed", "at": 2, "ended": ["admin"], "named": true}'))
    assert [each.id for each in state.pauses] == [4]
