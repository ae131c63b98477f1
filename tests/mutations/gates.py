"""What keeps the gates of one installation apart, and their sharing fair."""

from tests.mutations.mutation import Mutation

FAIRNESS = "tests/pool/test_fairness.py"
BATCHING = "tests/store/test_batching.py"
GATE_FOLDERS = "tests/worker/test_gate_folders.py"

# A file, the tests that answer for it, and its checks as (name, code, what stands there without it).
LISTED = [
    ("cell/gates.py", FAIRNESS, ("a leader sees only its own shards", "held.gate == self.gate", "True")),
    (
        "cell/gates.py",
        FAIRNESS,
        ("an outage of all gates stops no build", "any_is_led and not served.leader", "not served.leader"),
        ("an absent gate keeps what nobody needs", " if self._is_needed(report)", ""),
    ),
    (
        "pool/fairness.py",
        FAIRNESS,
        ("a gate stays within its part", "return held - self._outside >= self._part and", "return False and"),
        ("a gate leaves room for those ahead", "(need := demand.need) and", "(need := None) and"),
        ("a build that is not owed comes last", "(not need.is_owed, need.since", "(False, need.since"),
    ),
    (
        "store/batching.py",
        BATCHING,
        ("each write of a batch has its own outcome", "is_done=is_done", "is_done=True"),
        ("a batch puts no key twice", " and keys.isdisjoint(own)", ""),
    ),
    (
        "store/fenced.py",
        BATCHING,
        ("a saved drain is announced", "await announce_drains(self._backend)", "pass"),
        ("drains are read again once announced", "if serial == self._drains[0] else", "if True else"),
    ),
    (
        "store/backend.py",
        "tests/store/test_shared.py",
        ("the default gate's restore spares the others", "EVERY_KEY[1] + gate", 'b"g" + gate'),
    ),
    (
        "worker/node.py",
        "tests/worker/test_node.py",
        ("a Stop is for the held gate", "(command.gate, ", "(self._held.gate, "),
    ),
    (
        "worker/gate_folders.py",
        GATE_FOLDERS,
        ("each gate has its own cache", "if gate == DEFAULT_GATE else", "if True else"),
    ),
    (
        "worker/sandbox/sandbox.py",
        GATE_FOLDERS,
        ("each repository has its own secrets", " or is_anothers(name, value, self._tenant)", ""),
    ),
    (
        "installation/front.py",
        "tests/installation",
        (
            "a request whose sender has gone is dropped",
            "require_caller(request)",
            "pass",
        ),
    ),
]

MUTATIONS = {Mutation(file, *check): suites.split() for file, suites, *checks in LISTED for check in checks}
