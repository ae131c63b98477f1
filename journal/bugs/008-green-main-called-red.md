# A green main was called red

**Found by** an independent, model-run tester who worked as a new user. Two more ways were documented limits, and testers added two.

**How it showed.** A control failed because of its made diff, and merging paused.

| Trigger | Now |
| --- | --- |
| `pytest` finds no test in the stand-in | Fixed by [better stand-ins](006-stand-in-runs-no-test.md) |
| The job demands a news file, and no recent commit has one | Fixed if main has any: the widest control shows every file |
| The job compares a file with the base's, and the control looks like the change undone | Fixed if main passes [the widest control](new-twin-control.md) |
| No file of main meets the demand | Fixed in 0.5.0 for a job that judges by [the true base](../jobs-that-run-everything.md) |
| A broken change adds a package, and a neighbour fails a lint of changed files | The same |
| A broken change adds a package, and a neighbour is already broken | Open |

**Cause.** Controls that failed for two changes made main red at once, whatever their diffs lacked.

**Fix.** Only the first change's tests count, and only once they have failed at all three widths. Nothing waits for the widest, which a tester saw hold the queue long after an outage.

**Why a made diff can't end the last three.** Each gives the same results as an outage. Under the demand, every diff that is not empty fails. In the others, some neighbours fail and others pass, as when only some need a service that is down.
Release 0.3.0 took any passing neighbour for proof, which is the bug of the stand-ins, so those are a regression that its fix caused: a test of it passed on 0.3.0, and is now expected to fail.
The fix stays, since a wrong verdict is worse than a pause. The project's own selective trial meets this pause, and ends only with `--withdraw-on-pause`.

**What could tell them apart.** For a demand that no file meets, and for a lint that every neighbour fails, nothing can: the job fails each diff that the gate can make of main's files, and passes the empty one, exactly as in an outage.

For a red neighbour, an earlier main could. That was designed, and not built or measured. The stand-ins must pass there, between two failures on today's main. Today's main must pass the suspect's other paths.
And the suspect must fail on the earlier main too, or a good package that uses the broken one would be blamed. That is three new kinds of build and a search for the earlier main, for the core, the simulator and the audit.
It would still pause if the package had been red from the start, when every build that the gate can make gives what it gives in an outage of that package's tests. The pause is true, names the change, and ends with the withdrawal of a change that is broken anyway.

A last trial gave the middle control one stand-in only. On a running gate, the broken package beside a red one then failed with no pause. But so did a good package, in an outage of a service that it and one neighbour need.

**Tests.** `test_changes_that_lack_what_the_job_demands_of_a_diff_fail_with_no_pause`. `test_a_change_whose_stand_ins_fail_for_a_reason_of_their_own_fails_with_no_pause` is expected to fail for a red package, and passes for a lint, a demand and a ban that go by the true base.

**Cost.** A failed control is followed by three builds, one of which runs every test.

## Whether a red package has a safe fix

A review argued that it has none. That holds wherever the package fails on every main that the gate can build. Take two histories. In one, the package is broken. In the other, a service that its tests need is down. Every build gives the same result in both, so the gate must act alike.

| The change | If it is failed | If it lands |
| --- | --- | --- |
| It adds a package that fails beside the red one. | In the outage it may be good, and merely need that service. | It has no pass. |
| It passes alone, but failed behind a withdrawn change that selected the red one. | It may be good in both. | In the outage it may have broken that package, which promise 4 rules out. |

So only the pause is right in both. The argument does not cover a package that passes on an earlier main, for which the design above is still unbuilt. Nor does it cover the direct pushes that a restore makes a change owe, since the origin could record which of them a lost build showed. Neither was tried.

**In 0.8.0.** It is still open for a job that declares no kind. [The second run](../second-run.md#what-it-does-not-mend) gave a way to try both bases, but a lint and a selector in an outage give the same pair of results. `test_a_lint_of_the_diff_does_not_turn_a_green_main_red` is its expected failure.
