"""Merges as `git merge` would, and explains conflicts.

Start with `merger`. It finds each change's fork with `merge_base`, and then takes the cheapest way to merge:

1. `in_memory` merges the trees that need no judgement. `routine` runs it, hundreds at a time.
2. `merge_tree` leaves all the rest to git, in processes that it keeps running (`merge_process`).

The others ask about merges. `conflicts` finds whose edits clash, `undone` refuses a branch that would lose
squashed work, and `revert` undoes a change. `jobs_files` reads a merge's jobs, by way of `folders`.
"""
