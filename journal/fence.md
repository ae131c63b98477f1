# The fence carries the last landing, and the squash history

## Problem

After a lost reply or a failover, the leader must learn whether a push happened. Main can't say: someone may have pushed on top, or rewound it.
And under `squash`, a coordinator with an empty disk needs every landed commit as an ancestor, though their branches and pins are gone.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Where is the outcome? | Search main's trailers; keep a chain of fences; copy the last landing into each new fence | Copy it. One commit answers, however many leaders died in between, and nothing grows. |
| Where is the squash history? | Rebuild it from trailers; a ref of its own; the fence's parent | The fence's parent. Trailers name commits that the host may have collected. As a parent it is pushed and read with the fence, and can't disagree with it. |
| Can we push to a protected main? | `--dry-run`; a push that changes nothing; a push that is bound to fail | Neither of the first two reaches the host's hooks. The third holds two refs whose names clash. It is tried on scratch refs first, to see that the host really is atomic. |
| Which pins does the origin have after a push in doubt? | Keep both possibilities; read them again | Read them again, whenever the fence is not the one that this leader last saw. Only a fenced push drops or gathers pins. |

After a rewind, the history is walked back to the last landing that main still has. Otherwise a change that was taken off main would be "already in main" for good.

## What went wrong

- Git was always killed with its whole process group. With a path as the origin, the receiving git is in that group. A leader that lost its term in
  mid-push left `main.lock` on the user's repository, and every later push was refused. A fault test of the coordinator found it. The receiver now has its own session.
- The check of the host raced with the first landing, and reported the stale lease as a refusal. It now reads main again before it complains.
- The timeout was the same for every push. Gitea 1.25 spends about 0.2 s on each ref, in silence (19 s for 100), so a large batch of pins would have timed out every time.

## Half a push

Git's "atomic" push renames its refs one by one. A host that dies between two renames can have moved main and not the fence. The gate then saw its own
landing as an outside push: the changes ended as merged, and the running builds were void. That has since been [tested and mended](bugs/k27-half-a-push.md).
