"""A step of the roll-back to 0.1.0: gives the restored store what the origin knows. See docs/runbook.md.

    PYTHON_OF_0.1.0 catch_up_0_1.py CONFIG CLONE

It runs on that release's code, whose own catch-up reads no endings. It is safe to run again.
"""

import asyncio
import json
import subprocess
import sys
import time
from pathlib import Path

import msgspec
from tollgate.config import load_config
from tollgate.coordinator.snapshots import load_state

from tollgate.core import records as r
from tollgate.core.apply import apply
from tollgate.core.model import Approval
from tollgate.store.connect import open_store

RECORDS_AT_ONCE = 20


def told_by_origin(clone):
    """By id, each change that has an ending or a pin."""

    def lines(*arguments):
        return filter(None, subprocess.check_output(["git", "-C", clone, *arguments]).split(b"\n"))

    tags = lines("for-each-ref", "--format=%(contents)", "refs/tollgate/pins/")
    pins = sorted((pin for tag in tags for pin in json.loads(tag)["pins"]), key=lambda pin: pin["epoch"])
    changes = {pin["approval"]["id"]: pin["approval"] | {"other_keys": []} for pin in pins}
    for pin in pins:
        changes[pin["approval"]["id"]]["other_keys"] += filter(None, [pin.get("other_key")])
    newest = json.loads(next(lines("log", "-1", "--format=%b", "refs/tollgate/fence")))["endings"]
    for batch in lines("log", "--reverse", "--format=%b", newest) if newest else ():
        changes |= {ending["change"]["id"]: ending["change"] for ending in json.loads(batch)}
    return changes


def lost_records(state, changes, now):
    """Apply each before asking for the next."""
    if state.landing:
        yield r.LandingCancelled(now, state.landing.id, "the gate was rolled back")
    for id, told in sorted(changes.items()):
        if id >= state.next_change:
            needs = [need for need in told.get("needs", ()) if changes.get(need, {}).get("state") != "merged"]
            yield r.Approved(now, msgspec.convert(told | {"needs": needs}, Approval))
        change = state.changes.get(id)
        if not (change and change.state == "queued" and change.commit == told["commit"]):
            continue
        yield from (r.KeyAdded(now, id, key) for key in told.get("other_keys", ()) if key not in state.keys)
        match told.get("state"):
            case "merged":
                yield r.Arrived(now, id, told["merged_as"], told.get("note", ""), told.get("build"))
            case "withdrawn":
                yield r.Withdrawn(now, id, told.get("note", ""))
            case "failed":
                yield r.Withdrawn(now, id, f"it failed before the roll-back, for its {told['reason']}")


async def catch_up(config, clone):
    store = await open_store(load_config(Path(config)))
    try:
        while not (term := await store.campaign("catch-up", "")):
            print("waiting for the last leader's lease to end: are the coordinators stopped?")
            await asyncio.sleep(1)
        state = await load_state(store)
        stored, records = state.index, []
        for record in lost_records(state, told_by_origin(clone), time.time()):
            apply(state, record)
            records.append(r.encode_record(record))
        for first in range(0, len(records), RECORDS_AT_ONCE):
            await store.append(term, stored + first + 1, records[first : first + RECORDS_AT_ONCE])
        await store.resign(term)
        print(f"Added {len(records)} records. {len(state.queue)} change(s) are queued.")
    finally:
        await store.close()


if __name__ == "__main__":
    asyncio.run(catch_up(*sys.argv[1:]))
