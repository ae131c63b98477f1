# Merges that seem clean can fail as conflicts: no bug

From the project's own notes. The promise is the merge that `git merge` makes in a fresh clone, and in each of the three cases that is what the gate gives. This was argued, and not run again.

- Where git aborts on a tangle of renames, it aborts in a clone too.
- A merge driver needs configuration, which a fresh clone lacks.
- `git merge` reads the attributes of the checked-out side, so a change's own apply only behind it. `tests/git/test_attributes.py` covers that.

One thing was wrong: when git gave up, the evidence said that it had found a conflict in no file. It now says that git gave up, and to rebase.
