import asyncio

import aiohttp
import pytest

from tollgate.worker.logs import JobLog


async def shipped(log, failures=0):
    stored = bytearray()

    async def upload(offset, data):
        nonlocal failures
        if (failures := failures - 1) >= 0:
            raise aiohttp.ClientError
        stored[offset:] = data
        return len(stored)

    await asyncio.wait_for(log.ship(upload), 30)
    return bytes(stored)


async def test_a_log_within_its_limit_arrives_whole_though_an_upload_fails():
    log = JobLog(2**20)
    text = bytes(range(256)) * 3500
    log.write(text)
    log.close()
    assert await shipped(log, failures=1) == text


async def test_a_long_log_keeps_its_start_and_its_end():
    log = JobLog(10_000)
    for number in range(100_000):
        log.write(b"line %d\n" % number)
    log.close()
    data = await shipped(log)
    assert len(data) <= 10_000
    assert data.startswith(b"line 0\n") and data.endswith(b"line 99999\n") and b"bytes left out" in data
    assert log.excerpt().endswith("line 99999\n")


@pytest.mark.parametrize("limit", [1, 50, 200])
async def test_a_tiny_limit_holds(limit):
    log = JobLog(limit)
    log.write(b"x" * 1000)
    log.close()
    assert 0 < len(await shipped(log)) <= limit
