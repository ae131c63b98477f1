import pytest

from tests.simulation.schedule import POLICY_NAMES, simulate
from tests.simulation.slow_origin import SlowOrigin
from tests.simulation.test_simulation import SEEDS_PER_TEST, play

LANDMARKS = (
    "rejected within a push",
    "landed behind a rejection",
    "cancelled with rejections",
    "died among a push's records after the storm",
)
IN_THE_STORM = "died among a push's records in the storm"


@pytest.mark.parametrize("policy", POLICY_NAMES)
def test_the_promises_hold_when_each_push_ends_many_changes(policy):
    seen = play(policy, 0, SlowOrigin, "--slow-origin")
    assert not [landmark for landmark in LANDMARKS if not seen[landmark]]
    # A hostile policy seldom lets a storm get that far, so it plays on until one does.
    further = range(SEEDS_PER_TEST, 20 * SEEDS_PER_TEST) if policy == "hostile" else ()
    assert seen[IN_THE_STORM] or any(simulate(seed, policy, SlowOrigin)[IN_THE_STORM] for seed in further)
