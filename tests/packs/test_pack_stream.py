import os

import pytest

from tollgate.packs.transfer import PackStream


async def test_a_pack_that_breaks_off_gives_its_room_back(tmp_path):
    async def chunks(*, whole):
        yield bytes(1000)
        if not whole:
            raise OSError("No space left on device")

    stream = await PackStream.of(tmp_path, chunks(whole=True))
    with pytest.raises(OSError, match="No space"):
        await stream.append(chunks(whole=False))
    assert os.fstat(stream._descriptor).st_size == stream.length == 1000
