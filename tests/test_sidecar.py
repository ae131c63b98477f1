import asyncio
import subprocess
import sys
from unittest import mock

import psutil
import pytest

from tests.pool.pids import descendants_with
from tollgate.runtime import sidecar
from tollgate.runtime.sidecar import Sidecar, SidecarLost


@pytest.fixture
async def queue():
    yield (made := Sidecar(asyncio.Queue))
    await made.close()


async def test_large_calls_are_answered_in_order_though_one_is_cancelled(queue):
    items = [bytes([number]) * 3_000_000 for number in range(3)]
    await asyncio.gather(*(queue.call(asyncio.Queue.put, item) for item in items))
    first, *others = (asyncio.create_task(queue.call(asyncio.Queue.get)) for _ in items)
    await asyncio.sleep(0)
    first.cancel()
    assert await asyncio.gather(*others) == items[1:]


async def test_an_error_reaches_the_caller_and_the_object_lives_on(queue):
    await queue.call(asyncio.Queue.put, "kept")
    with pytest.raises(TypeError):
        await queue.call(asyncio.Queue.put)
    assert await queue.call(asyncio.Queue.get) == "kept"


async def test_a_process_that_does_not_answer_is_replaced(queue, monkeypatch):
    await queue.call(asyncio.Queue.put, "old")
    descendants_with(sidecar.__name__)[0].suspend()
    with monkeypatch.context() as hasty:
        hasty.setattr(sidecar, "ANSWER_SECONDS", 0)
        with pytest.raises(SidecarLost):
            await queue.call(asyncio.Queue.get)
    await queue.call(asyncio.Queue.put, "new")
    assert await queue.call(asyncio.Queue.get) == "new"


async def test_an_answer_that_there_is_no_memory_for_is_lost_at_once(queue, monkeypatch):
    await queue.call(asyncio.Queue.put, "old")
    link = mock.Mock(wraps=queue._process._socket, **{"recv.side_effect": [MemoryError, b""]})
    monkeypatch.setattr(queue._process, "_socket", link)
    with pytest.raises(SidecarLost):
        await queue.call(asyncio.Queue.get)
    assert link.recv.call_count == 1


def test_it_ends_with_a_parent_that_is_killed():
    program = """
import asyncio
from tollgate.runtime.sidecar import Sidecar
async def main():
    await (held := Sidecar(asyncio.Queue)).call(asyncio.Queue.put, 1)
    print(flush=True)
    await asyncio.Event().wait()
asyncio.run(main())
"""
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as parent:
        parent.stdout.readline()
        assert len(psutil.Process(parent.pid).children()) == 1
        parent.kill()
        # Its child holds the pipe too.
        assert parent.stdout.read() == b""
