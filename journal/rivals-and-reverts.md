# Rivals and reverts

Naming all who edited the file would blame most of the queue for a busy file. A rival is a change whose commit conflicts where its own base
does not. That misses a second rival that was written on top of the first, in the same file. My first search used `git log --first-parent`
with paths, which leaves out a merge whose first parent is excluded, and so missed the oldest landing.

A revert undoes the difference between main just before a change and just after it. Reverting its own commits would also undo an edit
that someone else had made too, and fails on a merge of main. The leader makes the commit, so the command needs no clone and no right to push.
