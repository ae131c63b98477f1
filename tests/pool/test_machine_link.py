"""When a node makes itself known to a cell."""

from types import SimpleNamespace

import pytest

from tollgate.protocol.messages import NameTaken
from tollgate.worker.link.channel import Attached
from tollgate.worker.link.machine_link import MachineLink


@pytest.mark.parametrize(
    ("cell", "held", "reports"), [("c1", None, 2), ("c2", "a shard", 2), ("c2", None, 1)]
)
async def test_an_idle_node_whose_name_is_taken_waits_before_it_tries_another_cell(cell, held, reports):
    sent, machine_link = [], MachineLink()

    async def messages(_):
        yield Attached(cell="c1", lease_seconds=600)
        yield NameTaken(worker="w")
        yield Attached(cell=cell, lease_seconds=600)

    machine_link.join("w", SimpleNamespace(report=lambda: SimpleNamespace(worker="w", held=held)))
    await machine_link._listen(SimpleNamespace(messages=messages, send=sent.append))
    assert len(sent) == reports
