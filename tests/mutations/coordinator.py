"""What keeps the coordinator's answers true across a failover or a restore."""

from tests.mutations.mutation import Mutation

LISTED = {
    "coordinator/landing/queue_pins.py": [
        ("a withdrawal needs the origin", "if withdrawn not in self._saved_withdrawals:", "if False:"),
        ("an earlier term's withdrawal is written again", "self._unsaved.add(withdrawn)", "return"),
        (
            "a second key is pinned again",
            "for key in (change.key, *change.other_keys)",
            "for key in [change.key]",
        ),
        ("an ending has every key", ".other_keys == saved.other_keys:", ":"),
    ],
    "coordinator/landing/takeover.py": [
        ("a restore's old pins are no new restore", " if pin.epoch >= fence.mark.epoch", ""),
        ("pinned keys are adopted", "await self._recovery.add_keys(pins)", "pass"),
    ],
    "coordinator/approvals/admission.py": [
        ("a second key is pinned", "in accepted]), other_keys)", "in accepted]), [])"),
    ],
    "core/state.py": [("retention passes over skipped ids", "oldest -= end - first", "pass")],
}

MUTATIONS = {
    Mutation(file, *check): ["tests/coordinator/test_restore.py"]
    for file, checks in LISTED.items()
    for check in checks
}
