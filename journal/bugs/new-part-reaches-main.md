# A change's paths shrank when part of it reached main

**Found by** an independent, model-run tester of the core.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A change of two commits failed. Its first commit landed or was pushed, and the very tree that had failed then landed on a diff without that commit's test. | A change's own paths were taken to be fixed. | A failed change owes those of its commits that have reached main since, and so do those that failed behind it. |
| After such a push, its builds still showed the first commit's paths and its controls did not, so one outage failed it. | The leader kept what a change touches until a parent landed. | It is worked out anew whenever main gets one of its commits. |
| Only a build on top of a change had failed. It was withdrawn and retried, and landed. | A retry remembered only the change's own builds. | It remembers any failure that bound the change. |

**Tests.** The three tests in `tests/coordinator/test_diffs.py` that take `parts`, and `test_nor_does_it_when_only_a_build_on_top_of_it_had_failed`.

**Cost.** Such a retry runs the tests of the part that has landed. It was not measured.
