# After a `git pull` and push, a restore without the gate's refs lost merges

**Found by** an independent, model-run tester of the operator's tools, on real processes.

**How it showed.** A backup was taken with change 2 queued, and changes 2 and 3 were then squashed. Someone committed on an older main, pulled and pushed. The gate's refs and store were lost, and the backup was restored.
Change 3 answered 410, "it did not land". Change 2 was queued again, and landed a second time once an admin had confirmed it.

**Cause.** `Origin.landed_since` read trailers along one line of main, which left the first parent only if that did not lead to the backup's main. The puller's own commit does lead there if their clone is as new as the backup,
so every landing behind the second parent was missed.

The same pull hides that the gate's refs were set back, so a plain `resume` landed a withdrawn change, and an id was given twice.

**Fix.** Each landing now has a trailer `Tollgate-Gate`, and a restore follows every parent. Off main's line it takes a commit if the gate is its committer and it names this gate. One from an earlier release names no gate.
It counts if it names a queued or pinned change by id, commit and key, and is otherwise listed in the restore's pause.

An earlier attempt followed both parents of a merge whose subject says that it merged the gated branch. It passed 209 nearby tests, but went by a subject that anyone can write. Its first version read every merge's subject,
and blocked the leader for 4 seconds at 30,000 merges. Following every parent without the trailer would take the landings of another branch's gate for this one's.

**Test.** `tests/coordinator/test_restore_after_pull.py`, also with refs that were set back and with another branch's gate.

**Cost.** One more line in each landing's message. Git reads the messages of all commits since the backup, and not only those on the line.
