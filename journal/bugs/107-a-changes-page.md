# A change's page said things that were not true

**Found by** an independent, model-run tester of the dashboard.

**How it showed.** It called a log gone while its cell was down, dropped the failed tests of a shard that was stopped, and said that a withdrawn change's failures were not held against it.

**Cause.** The leader took the other cells' silence about a log for an empty log. A shard's view had only its result's test. Whatever had not failed counted as excused.

**Fix.** A cell answers 204 for a log that it lacks, and the leader answers 503 if none has it and one is silent. A shard's view lists every test that it named. Only a merged change, or a queued one that is no suspect, is excused.

**Test.** The last two tests in `tests/dashboard/test_browser.py`.

**Cost.** While a cell is down, a log that is empty or past its retention gets 503 too.
