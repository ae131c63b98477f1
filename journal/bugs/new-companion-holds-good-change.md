# A withdrawn change left a broken package in the diffs behind it

Companions have since been replaced by [debts](../what-a-diff-shows.md), which ended the checks and the dropping below, and the tests of those. `tests/stories/test_borrowed_files.py` covers the same jobs.

**Found by** two independent, model-run testers of this release's fixes. No release has it.

**How it showed.** X touched a package that was broken on main, failed with the good G behind it, and was withdrawn. G's diff kept X's paths, so G could not pass.
In another case, G's diff showed X's edit as undone, and a check of compatibility failed G.

**Cause.** The fix that [keeps a failed build's paths](../what-a-diff-shows.md) dropped them only if X's own control had failed, and showed them by X's content.

**Fix.** While main is red, it is also tested without the paths of withdrawn changes. If that passes between two failures with them, they are dropped. Such paths now differ from the base only [in their last line break](new-control-runs-other-tests.md).

**Tests.** `test_a_withdrawn_change_does_not_leave_its_red_package_to_those_that_failed_with_it`, and `test_work_that_the_tree_lacks_or_has_undone_still_shows`.

**Cost.** A short pause. An outage of only the withdrawn change's tests also drops its paths.

## Three more, after that fix

An independent, model-run tester of the core found these. No release has the first two.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The job demands a news file beside any edit of code. X lacked one and failed, and so did the changes behind it, which edited only docs. | Their diffs showed X's code. The narrowest control failed for that too, but a wider one had a news file, and its pass counted. | `core/hindrance.py`: while only wider controls pass, each round also runs the narrowest with and without the companions. No verdict comes until that has told whose want it is. |
| X failed for a conflict, and its file, which fails a lint on main, paused the gate for all behind it. | Every change that a build left out was a companion, and only withdrawn ones were ever dropped. | A change that never merged is no companion. Any that left without a passing control is dropped when the change that a pause names is withdrawn. |
| X added a file in a new folder or at the top, and was withdrawn. B, which had failed a test that only X selected, landed. | Only the file's own folder gave a stand-in, so nothing showed. | A file in the nearest folder stands in. If there is none, X's file shows as deleted. |

The same tester showed that the first fix above was unsafe: one outage of the withdrawn change's tests dropped its paths, and a broken change landed. Nothing tells that from a red package, so that fix is undone.
The gate now pauses, and `test_a_withdrawn_changes_red_package_pauses_the_gate_until_one_more_is_withdrawn` replaces its test. The tester also saw a flipped mode break a script that the job ran from the base, which [ended with the modes](new-control-runs-other-tests.md).

Widening the suspect's own diff in place of dropping the companion would keep every path. It was not built, since the next change that lacks a news file would then land too.

**Tests.** `test_the_files_of_such_a_change_fail_no_other_that_needs_no_news`, `test_a_change_that_does_not_merge_leaves_no_files_in_later_diffs`, and three cases of `test_work_that_the_tree_lacks_or_has_undone_still_shows`.

**Cost.** A job that chokes on a deleted package now fails the builds behind a broken new one, until that companion is dropped about three runs later. A dropped companion's tests are no longer kept for the changes that failed with it: no diff that shows them could pass.

## What a tester of those fixes found

Another independent, model-run tester broke them in ten ways. The check in the first row above is replaced, and `core/hindrance.py` describes today's.

| How it showed | Now |
| --- | --- |
| A good change still failed for a companion's files, if the rule reads added lines, or if a stand-in happened to meet it. | A check shows only companions, and none of the suspect's paths. It is also due if a companion left with no passing control. A failure of the suspect without companions makes it needless. |
| All companions were dropped to be rid of one, and a broken change landed. One outage could do it too. | Only those that fail by themselves go, and never landings. A control must pass wholly between two such failures. |
| A retry showed a landed file as edited where it had been added, with its last line removed, or under its old name. | An intact landing shows as it did, an added file as added, and both follow renames. |
| A withdrawal after one failed control, with no pause, forgot a real failure. | Only a pause gives a change up, and its retry still shows what had landed. |
| A change that had passed, and then came to conflict, left its unclean file in later diffs. | Mended after a push from outside. **Open** after a promotion, where the gate pauses as for a withdrawn change's red package. |
| A job that selects only modified files runs nothing in the widest control, where every file shows as added. | [Fixed later](new-widest-control-by-status.md). |

The seeded storms then showed that a build which failed after its change was promoted did not bar a pass that had begun in between. `test_it_also_bars_a_pass_that_began_since_the_promotion` covers that.

**Tests.** `tests/stories/test_hindrance.py`, `test_nor_does_it_when_it_was_withdrawn_during_an_outage`, and the last two tests of `tests/git/test_selection.py`. `test_a_good_change_lands_though_a_withdrawn_one_ahead_touched_a_red_package` is expected to fail.

**Cost.** At first a companion was checked only once it came into question, and each that did cost a run: on `field` with seeds 101 to 103, the p99 went from 134, 146 and 137 minutes to 169, 183 and 283.
One early check of all together wins much of that back: [the figures](../proof-of-a-verdict.md#where-the-time-went). A change that breaks only a companion's tests can land, if that companion also fails a rule about diffs.
