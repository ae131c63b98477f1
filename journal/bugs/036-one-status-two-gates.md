# One gate's green status opened another branch's merge button

Found by an independent, model-run tester of the clients, and by an independent, model-run tester who tried public reports.

**How it showed.** One commit was proposed for main and for a release. It failed on the release and landed on main, and Gitea then merged it into the release.

**Cause.** A status belongs to a commit, and every gate used the name `tollgate`.

**Fix.** Where a repository has several gates, each writes `tollgate/BRANCH`. Nobody then writes a green `tollgate`, so rules from the old manual keep both buttons shut, and the gates don't wait for either name. On Gitea, a pattern that another gate's status meets is named as a problem.

**Test.** `test_beside_another_gate_the_status_has_the_branchs_name_and_opens_no_other_button` in `tests/forge/test_adoption_and_faults.py`.

**Cost.** An upgrade step for repositories with several gates.

Letting the default branch keep `tollgate` was rejected: it would go on opening a release whose rule still has that name. One of the two original cases reads the status by its exact old name, so it was run as a copy that reads each branch's own. The copy holds, and shows the bug on 0.3.0.

The copy was later confirmed by someone who wrote neither it nor the first fix. It differs in one line, which accepts either name of the status.

The other case then showed the bug in one of two runs. A gate counted its neighbours only at every sixth sync, so for 90 seconds after a second one was connected it still wrote a green `tollgate`.
A gate that is alone now counts them before each green status, and before it says that a branch has no gate. That costs one call or two. The test had hidden this by restarting the gate, and no longer does.
