"""A leader builds only on the fence that it wrote last."""

import pytest

from tests.git.rig import FENCE
from tollgate.git.origin.origin import FenceLost


async def test_a_fence_that_is_set_back_within_a_term_stops_landings_until_it_is_put_back(host, leader):
    """Its epoch is right, but it lacks the last landing, and what that squashed or ended."""
    await leader.land(host.change("a"))
    older = host.git("rev-parse", FENCE)
    main = await leader.land(host.change("b"))
    host.git("update-ref", FENCE, older)
    with pytest.raises(FenceLost):
        await leader.origin.read_main(leader.mark)
    with pytest.raises(FenceLost):
        await leader.land(host.change("c"))
    assert host.main == main.commit

    await leader.origin.move_fence(leader.mark)
    assert (await leader.land(host.change("d"))).commit == host.main != main.commit
