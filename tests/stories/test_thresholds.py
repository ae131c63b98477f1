"""An edited number must not change what an old log replays to."""

import importlib
import pkgutil
from collections import defaultdict
from types import CodeType, FunctionType, ModuleType

from msgspec.structs import asdict

import tollgate.core
from tollgate.core import gate as gate_module
from tollgate.core.apply import apply
from tollgate.core.records import Fact, record_decoder
from tollgate.core.state import State
from tollgate.core.thresholds import Thresholds

# Ids, and the sizes of what is stored or charted. To alter one takes a new format.
OF_THE_FORMAT = {
    "BUILD_ID_GAP": 1_000_000,
    "KEPT_EXCERPTS": 3,
    "KEPT_SHARDS": 10_000,
    "KEPT_SIDES": 500,
    "LEAST_PAST_PAUSE_SECONDS": 1.0,
    "LONGEST_PERIOD_SECONDS": 512,
    "LONG_RUN_SHARE": 0.98,
    "MAIN": 0,
    "MAX_NAMED_TESTS": 10,
    "MOST_FORCED_OFF": 300,
    "MOST_OFF_MAIN": 5000,
    "MOST_PASSES": 7,
    "MOST_PAST_PAUSES": 50,
    "MOST_PATHS": 100,
    "MOST_PERIODS": 200,
    "MOST_SHARDS": 32,
    "MOST_STOPS": 100,
    "MOST_WAIVERS": 100,
    "PASSES_PER_FAILURE": 2,
}
WITHOUT_EFFECT = {"inf"}


def methods_of_stored_types():
    found = defaultdict(list)
    for module in pkgutil.walk_packages(tollgate.core.__path__, "tollgate.core."):
        for each in vars(importlib.import_module(module.name)).values():
            if isinstance(each, type) and (hasattr(each, "__struct_fields__") or issubclass(each, tuple)):
                for name, member in vars(each).items():
                    found[name] += (getattr(member, inner, member) for inner in ("fget", "func", "__func__"))
    return found


def names_in(code):
    return set(code.co_names).union(*(names_in(each) for each in code.co_consts if type(each) is CodeType))


def numbers_within_reach(function):
    """The named ones. A call of a method is taken for a call of each that has its name."""
    methods, pending, seen, numbers = methods_of_stored_types(), [function], set(), {}
    while pending:
        if type(each := pending.pop()) is FunctionType and each not in seen and "tollgate" in each.__module__:
            seen.add(each)
            names, scope = names_in(each.__code__), each.__globals__
            scopes = [scope, *(vars(scope[name]) for name in names if type(scope.get(name)) is ModuleType)]
            values = [(name, where[name]) for where in scopes for name in names & where.keys()]
            numbers |= {name: value for name, value in values if type(value) in (int, float)}
            pending += [value for _, value in values] + [method for name in names for method in methods[name]]
    return numbers


def test_apply_takes_every_tunable_number_from_the_record():
    numbers = numbers_within_reach(apply)
    assert {name: numbers[name] for name in numbers.keys() - WITHOUT_EFFECT} == OF_THE_FORMAT


def test_a_term_that_recorded_no_numbers_always_gets_the_same():
    elected = record_decoder.decode(b'{"type": "elected", "at": 0, "epoch": 1, "leader": "a", "format": 4}')
    assert elected.thresholds == State().thresholds
    assert asdict(elected.thresholds) == {
        "is_strict_on_luck": False,
        "remembered_jobs": 1200,
        "red_after_failures": 2,
        "excused_silence_factor": 1.2,
        "retry_timeout_factor": 4,
        "most_timeout_factor": 1024,
        "silence_span_passes": 500,
        "outage_failures": 6,
        "outage_further_factor": 1.25,
        "outage_neighbours": 5000,
        "most_guessed_excuses": 24,
        "early_failures": 3,
        "early_within": 0.15,
        "longest_outage": 0.5,
        "outage_margin": 0.01,
        "most_outages": 6,
        "recent_runs": 100,
        "run_time_weight": 0.1,
        "remembered_flaky_tests": 500,
        "remembered_timeouts": 100,
        "passes_per_failure": 2,
        "forgiven_failures": 4,
        "long_pass_seconds": 7200,
        "assumed_run_seconds": 1200,
        "least_run_seconds": 30,
        "passes_to_overturn": 0,
        "rebuild_after_runs": (2, 8, 32),
        "last_rebuild_seconds": 86_400,
        "fall_a_round": 8,
        "failures_a_round": 20,
        "pending_seconds": 86_400,
        "losses_a_round": 10,
        "appeal_grace_seconds": 3 * 86_400,
        "most_appeals": 10_000,
    }


def test_a_log_replays_by_the_numbers_of_its_own_term(begin, monkeypatch):
    with monkeypatch.context() as another_release:
        another_release.setattr(gate_module, "THRESHOLDS", Thresholds(red_after_failures=1))
        gate = begin()
    gate.planner.start(gate.world.state.root, "main", 0, "")
    gate.settle()
    gate.fails("")
    replayed = State()
    for record in gate.records(Fact):
        apply(replayed, record)
    assert replayed.health == gate.world.state.health == "red"
    gate.play()
