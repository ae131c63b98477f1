import pytest

from tests.simulation.schedule import POLICY_NAMES
from tests.simulation.slow_origin import SlowOrigin
from tests.simulation.test_simulation import play

LANDMARKS = (
    "rejected within a push",
    "landed behind a rejection",
    "cancelled with rejections",
    "died among a push's records",
)


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_the_promises_hold_when_each_push_ends_many_changes(policy):
    seen = play(policy, 0, SlowOrigin, "--slow-origin")
    assert not [landmark for landmark in LANDMARKS if not seen[landmark]]
