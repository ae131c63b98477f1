"""The checks that let a row leave the store only when its other copies are sure."""

from tests.mutations.mutation import Mutation

LISTED = {
    "store/fenced.py": (
        ("a row is dropped only as it was copied", ", *given]", "]"),
        ("a row that has moved is looked for", "if moved and absent:", "if False:"),
    ),
    "coordinator/storage/mover.py": (
        ("a drop asks the origin first", "await self._moved.confirm(head.secret, head.newest)", "pass"),
        ("a row stays for a whole round", "elif settled.get(key) == value:", "else:"),
        ("a row with a new value is copied again", "copied.get(key) != value", "key not in copied"),
    ),
    "coordinator/storage/moved_rows.py": (
        ("only a fetch confirms a segment", "if segment not in on_origin:", "if False:"),
        ("a dry run pushes nothing", "if may_push:", "if True:"),
        (
            "an unread archive is not an empty one",
            'raise _unreadable(self.trouble or "it is still being fetched")',
            "return {}",
        ),
    ),
    "coordinator/storage/segments.py": (
        ("the latest value counts", "in sorted(found)", "in sorted(found)[::-1]"),
    ),
    "git/origin/archive_ref.py": (
        ("the last copy is not replaced", "if needed not in await", "if needed is await"),
    ),
}

MUTATIONS = {
    Mutation(file, *check): ["tests/coordinator/test_moved_rows.py"]
    for file, checks in LISTED.items()
    for check in checks
}
