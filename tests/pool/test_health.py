from tollgate.pool.health import DOUBTFUL_STREAK, Health

MACHINES = [f"m{number}" for number in range(20)]


def spoil(health, machines):
    for machine in machines * DOUBTFUL_STREAK:
        health.spoiled(machine)


def test_a_machine_is_doubtful_from_a_streak_of_failures_until_its_next_pass():
    health = Health()
    spoil(health, MACHINES[:2])
    assert health.doubtful(len(MACHINES)) == MACHINES[:2]

    health.passed(MACHINES[:1])
    assert health.doubtful(len(MACHINES)) == MACHINES[1:2]


def test_a_red_main_leaves_no_machine_doubtful():
    """Otherwise every retry waits for the few machines that it spared, and the queue waits behind them."""
    health = Health()
    spoil(health, MACHINES[1:])
    assert health.doubtful(len(MACHINES)) == []

    spoil(health, MACHINES[:1])
    assert health.doubtful(len(MACHINES)) == MACHINES[:1]
