"""The checks that keep one sick node from stopping the gate, and a new leader from guessing."""

from tests.mutations.mutation import Mutation

SICK = "tests/cluster/test_sick_nodes.py"
MAKING_WAY = "tests/coordinator/test_making_way.py"
OVERLOAD = "tests/coordinator/test_overload.py"
FOLLOWER = "tests/coordinator/test_follower.py"
DRAINING = "tests/cluster/test_draining.py"

# For each file: its checks as (name, code, what stands there without it, the tests that answer for it).
LISTED = {
    "coordinator/leadership/election.py": (
        (
            "a leader without room makes way",
            "            step_down_if_fetches_fail(self._context, self.name, leader.condition),\n",
            "",
            f"{SICK}::test_a_leader_without_room_for_one_commit_makes_way_for_one_with_room",
        ),
        (
            "a leader whose pushes fail makes way",
            "            step_down_if_pushes_fail(self._context, self.name, leader.condition),\n",
            "",
            f"{SICK}::test_a_leader_whose_pushes_alone_are_refused_or_cut_makes_way",
        ),
    ),
    "coordinator/leadership/stepping_down.py": (
        (
            "a coordinator that may not push is unfit",
            "if not (fetches and pushes):",
            "if not fetches:",
            MAKING_WAY,
        ),
        (
            "a lone leader tests its access again",
            "elif not peers and context.mirror.push_trouble:",
            "elif False:",
            MAKING_WAY,
        ),
        ("overload moves no leader", "self._leader.load.is_swamped", "False", MAKING_WAY),
        ("it excuses no refusal", " and not is_sure", "", MAKING_WAY),
        ("one slow answer moves no leader", "if has_failed else SILENT_LEAD_SECONDS", "", MAKING_WAY),
        ("one lucky push moves no leader", "range(PEERS_PASSES)", "range(1)", MAKING_WAY),
        ("a leader stays if all are refused", "if not await _peer_may_push(", "if False and (", MAKING_WAY),
    ),
    "coordinator/leadership/lease.py": (
        (
            "a busy loop keeps its lease",
            "(Unavailable):\n                    await store.renew(renewal[0])",
            "(Unavailable):\n                    pass",
            OVERLOAD,
        ),
        ("a blocked loop lets its lease go", "elif is_working:", "else:", OVERLOAD),
        ("so does one that spins", "overdue < self._patience_seconds(now)", "True", OVERLOAD),
        (
            "a slow step gets longer the next time",
            "            self._end_stretch(now)",
            "            pass",
            OVERLOAD,
        ),
    ),
    "coordinator/storage/follower.py": (
        ("a copy is checked", "not await has_record(self._store, state.index, last)", "False", FOLLOWER),
        (
            "a term's state is not kept",
            "self._loader.load(), None",
            "self._loader.load(), self._copy",
            FOLLOWER,
        ),
    ),
    "core/ledger.py": (
        (
            "a void build that waits to be cancelled takes no news",
            "self._to_cancel.pop(id, None)",
            "self._to_cancel.pop(id) if id == next(iter(self._to_cancel), 0) else None",
            "tests/stories/test_deep_chains.py",
        ),
    ),
    "cell/relay.py": (("a cell's probe is large", " headers=PADDING,", "", "tests/cell/test_relay.py"),),
    "protocol/connection.py": (
        ("a worker's probe is large", "headers=PADDING | ", "headers=", "tests/pool/test_faults.py"),
    ),
    "coordinator/service/commands.py": (
        ("a new leader denies no machine", "if not self._pool.knows_all_machines:", "if False:", DRAINING),
    ),
    "coordinator/service/queries.py": (
        ("and calls none idle", "if not (self._pool.knows_all_machines or", "if not (True or", DRAINING),
    ),
}

MUTATIONS = {Mutation(file, *check): [tests] for file, checks in LISTED.items() for *check, tests in checks}
