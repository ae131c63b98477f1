# A pool that shrank forgot what a ladder had shown

## What happened

The size of the pool chose the proof anew at each step. On the storm's large seed 91 under `scouted`, a rung of change 7 passed, which ended its ladder. The pool then fell to 70 builds, and two timeouts around a control failed the change. Its exact tree had passed that very shard. The referee accepted the verdict, because it checked only the proof that the verdict cited.

## Options

- **Count a rung's pass in the proof in turn.** That misses the other thing that a ladder can show: sentries that failed, which mean a flapping service.
- **Treat such a suspect as an unsteady test,** which takes 12 failures and 12 controls. It costs as much as a ladder, and is a second way to say the same thing.
- **A tree that has had a ladder needs one, in any pool.** This was chosen. It is one condition in `rules.needs_ladder`.

Only the last was built.

## What it costs

A suspect whose pool shrinks must finish its ladder on the workers that are left. In a pool of one build, those runs come in turn. A change ahead that fails gives the suspect a new tree, which then gets the small pool's proof.

## Checks

The referee now refuses a verdict in turn on a tree that has had a rung, and it catches seed 91 without the fix. Two stories in `tests/stories/test_ladders.py` shrink the pool to 99, 4 and 1 builds. Storms of 200 large seeds pass under each policy.
