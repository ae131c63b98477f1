"""The private history that `squash` merges against.

A squashed change is no ancestor of main. Merged with main itself, a child of that change would conflict
with its parent's lines, or lose its undoing of them. So each landing also writes a commit with main's
tree, whose parents are the squashed commit, the previous such commit, and the approved commit:

    main      M ──── S1 ──── S2
               \\       \\       \\
    history     `────── H1 ──── H2
                       /       /
    approved          A ───── B

The newest is the parent of the fence, so it is pushed in the same step as main, and any coordinator finds it.
"""

from tollgate.git.command import Run
from tollgate.git.objects import Objects

_MESSAGE = "Tollgate's history of squashed changes\n"


def extend(objects: Objects, history: str, squashed: str, approved: str) -> str:
    return _write(objects, squashed, [history, approved])


def recorded(objects: Objects, fence: str) -> str | None:
    return next(iter(objects.parents_of(fence)), None)


async def for_main(git: Run, objects: Objects, main: str, fence: str) -> str:
    """The history of `main`, even if someone has pushed to it or rewound it since the last landing."""
    history = recorded(objects, fence)
    if not history:
        return main
    if objects.parents_of(history)[:1] == [main]:
        return history
    outside = set((await git("rev-list", history, "--not", main)).decode().split())
    while history in outside and objects.message_of(history) == _MESSAGE:
        squashed, earlier, *_ = objects.parents_of(history)
        if squashed not in outside:
            return history if squashed == main else _write(objects, main, [history])
        # Main was rewound past this landing, so its change may be approved again.
        history = earlier
    return main


def _write(objects: Objects, main: str, others: list[str]) -> str:
    # Dated as main is, so that every coordinator writes the same commit.
    at = objects.commit(main).committed_at
    return objects.write_commit(objects.tree_of(main), [main, *others], _MESSAGE, at=at)
