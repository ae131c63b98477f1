from tollgate.coordinator.http.limits import LONGEST_SECONDS, RefusalPace


def test_only_a_floods_own_refusals_are_held_and_never_past_its_turn():
    pace = RefusalPace()
    held = [pace.seconds_to_hold("flood", 1000) for _ in range(2000)]
    assert max(held[:99]) == 0 and 0.9 < held[199] < 1.1
    assert min(held[600:]) >= LONGEST_SECONDS / 2 and max(held) <= LONGEST_SECONDS
    assert pace.seconds_to_hold("other", 1000) == pace.seconds_to_hold("flood", 1010) == 0
