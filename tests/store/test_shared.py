"""Several gates in one store."""

import pytest
from msgspec.structs import replace

from tollgate.base.config import OtherGate
from tollgate.store import backup
from tollgate.store.connect import open_backend

# One name begins with another.
NAMES = ("default", "a", "a.b")


@pytest.fixture(params=["sqlite", "trio"])
def gates(request):
    given = request.getfixturevalue(request.param)
    config = given if request.param == "sqlite" else given.config
    config = replace(config, gates=tuple(OtherGate(name=name, branch=name) for name in NAMES[1:]))
    return {name: config.for_gate(name) for name in NAMES}


async def test_a_backup_and_a_restore_concern_one_gate_while_the_others_lead(gates, connect, tmp_path):
    stores = {name: await connect(config) for name, config in gates.items()}
    terms = {name: await store.campaign(name, "http://leader") for name, store in stores.items()}
    logs = {name: [] for name in NAMES}

    async def all_append():
        for name, log in logs.items():
            log.append((len(log) + 1, f"{name} {len(log)}".encode()))
            await stores[name].append(terms[name], len(log), [log[-1][1]])

    for name in NAMES[:2]:
        await all_append()
        backend, file = await open_backend(gates[name]), tmp_path / f"{name}.backup"
        assert (await backup.back_up(backend, file, print)).last_index == len(logs[name])
        await all_append()
        await backup.restore(backend, backup.Contents(file), True, print)
        await backend.close()
        logs[name].pop()
        stores[name] = await connect(gates[name])
        terms[name] = await stores[name].campaign(name, "http://leader")
        assert {each: await store.read(0, 100) for each, store in stores.items()} == logs
