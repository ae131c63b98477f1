"""A pool that is one machine, whose jobs each need all of it."""

from tests.stories.timed import LARGE, RUN, SHARDS, SMALL, TimedStory


def unsealed(workers):
    gate = TimedStory("scouted", workers=workers, machines=1)
    for node in gate.workers.nodes.values():
        node.why_unsealed = "no tunnel"
    gate.fail_over()
    gate.tick()
    return gate


def runs_until_a_verdict(workers):
    gate, at_once = unsealed(workers), []
    gate.each_tick = lambda: at_once.append(len(gate.workers.jobs))
    gate.approve("B", effect="breaks")
    gate.until(lambda: gate.change("B").state == "failed", runs=100)
    assert max(at_once) == SHARDS
    return gate.age / RUN


def test_more_workers_on_the_machine_do_not_put_a_verdict_off():
    assert runs_until_a_verdict(LARGE) <= runs_until_a_verdict(SMALL)


def test_the_first_change_has_the_machine_before_one_that_hangs_behind_it():
    gate = unsealed(LARGE)
    gate.approve("A")
    gate.approve("H", effect="hangs")
    gate.until(lambda: gate.change("A").state == "merged", runs=2)
