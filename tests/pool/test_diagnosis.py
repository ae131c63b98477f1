"""Failures that pile up on one healthy machine, because a machine that fails at once is free at once.

Times are seconds. A pass takes 30.
"""

import random

import pytest

from tollgate.pool.machine_health import MachineHealth
from tollgate.pool.roster import Roster
from tollgate.protocol.messages import Report

MACHINES = [f"m{number}" for number in range(8)]
CULPRIT, PARTNER = -1, -2


class Pool:
    """It begins with an hour in which all went well."""

    def __init__(self):
        self.roster, self.changes, self.now = Roster(1), [], 0
        for name in MACHINES:
            self.roster.heard("c", Report(worker=name, machine=name, boot="1", serial=1))
        self.health = MachineHealth(self.roster, self.changes.__getitem__, least_workers=1)
        self.ends, self.avoided, self.taken_out = [], set(), set()
        for number in range(120):
            self.start(MACHINES[number % 8]).wait(30)

    def start(self, *machines, holds=(), new=True, fails=None, after=30):
        """It holds those changes, and one of its own if `new`. It fails on its first machine."""
        build = len(self.changes)
        self.changes.append({*holds, build} if new else {*holds})
        self.health.started(build, [self.roster.machines[name] for name in machines], whole=True)
        self.ends.append((self.now + after, build, machines, fails))
        return self

    def wait(self, seconds):
        for _ in range(seconds):
            self.now += 1
            self.health.tick(self.now)
            for _, build, machines, fails in (each for each in self.ends if each[0] == self.now):
                if fails:
                    self.health.failed(build, machines[0], fails, "it failed")
                for name in machines:
                    self.health.shard_passed(build, name)
            self.ends = [each for each in self.ends if each[0] > self.now]
            for machine, sickness in self.roster.sick():
                (self.taken_out if sickness.out_of_service else self.avoided).add(machine.name)

    def elsewhere(self, number):
        return MACHINES[1 + number % 7]


@pytest.mark.parametrize("kind", ["test", "tree", "machine"])
def test_a_machine_that_fails_what_passes_elsewhere_is_taken_out(kind):
    pool = Pool()
    for number in range(20):
        pool.start("m0", fails=kind, after=1).start(pool.elsewhere(number)).wait(1)
    assert pool.taken_out == {"m0"}


def test_a_machine_that_cannot_reach_a_server_is_only_avoided():
    pool = Pool()
    for number in range(90):
        pool.start("m0", fails="server", after=1).start(pool.elsewhere(number)).wait(1)
    assert (pool.avoided, pool.taken_out) == ({"m0"}, set())


@pytest.mark.parametrize("kind", ["test", "tree", "machine"])
def test_one_change_that_fails_sooner_on_one_machine_does_not_take_it_out(kind):
    """Its cache is warm, or it has already been told that a submodule is missing."""
    pool = Pool()
    for number in range(90):
        pool.start("m0", holds=[CULPRIT], fails=kind, after=1)
        pool.start(pool.elsewhere(number), holds=[CULPRIT], fails=kind, after=20)
        pool.start(pool.elsewhere(number + 3)).wait(1)
    assert not pool.taken_out


def test_a_change_with_a_missing_submodule_gets_no_machine_named():
    pool = Pool()
    for number in range(90):
        pool.start("m0", holds=[CULPRIT], fails="tree", after=1)
        pool.start(pool.elsewhere(number), holds=[CULPRIT], fails="tree", after=1 + number % 6)
        pool.start(pool.elsewhere(number + 3)).wait(1)
    assert not pool.avoided | pool.taken_out


def test_the_other_shards_of_a_failed_build_vouch_for_nothing():
    pool = Pool()
    for number in range(90):
        pool.start("m0", pool.elsewhere(number), holds=[CULPRIT], fails="test", after=1)
        pool.start(pool.elsewhere(number + 3)).wait(1)
    assert not pool.avoided | pool.taken_out


def test_two_changes_that_fail_together_and_pass_apart_take_no_machine_out():
    pool = Pool()
    pool.start("m1", holds=[CULPRIT]).start("m2", holds=[PARTNER]).wait(30)
    for number in range(25):
        pool.start("m0", holds=[CULPRIT, PARTNER], fails="test", after=1)
        pool.start(pool.elsewhere(number)).wait(1)
    assert not pool.avoided | pool.taken_out


def test_a_flaky_change_that_has_passed_once_takes_no_machine_out():
    pool = Pool()
    pool.start("m1", holds=[CULPRIT], new=False).wait(30)
    for number in range(25):
        pool.start("m0", holds=[CULPRIT], new=False, fails="test", after=1)
        pool.start(pool.elsewhere(number)).wait(1)
    assert not pool.avoided | pool.taken_out


@pytest.mark.parametrize("seed", range(5))
def test_an_outage_takes_no_machine_out_though_a_few_builds_need_no_service(seed):
    """The other machines are full of long builds, and so see little of it. A red main looks the same."""
    pool, chance = Pool(), random.Random(seed)
    pool.start("m1", after=1)
    for number in range(60):
        pool.start("m0", fails="machine", after=1)
        if chance.random() < 0.1:
            pool.start(pool.elsewhere(number), fails="machine", after=1)
        pool.wait(1)
    assert not pool.avoided | pool.taken_out


def test_failures_from_a_bad_hour_do_not_count_against_a_machine_after_it():
    pool = Pool()
    for number in range(60):
        pool.start(MACHINES[number % 8], fails="machine", after=1).wait(1)
    for number in range(240):
        pool.start(pool.elsewhere(number), after=1).wait(1)
    pool.start("m0", fails="machine", after=1).wait(1)
    assert not pool.avoided | pool.taken_out
