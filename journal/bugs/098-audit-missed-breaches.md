# `audit` passed dropped content, a second landing and a reused build id

**Found by** independent, model-run testers of plain use, of the runbook and of large inputs.

**How it showed.** It said "kept" for a squash that lacked reverted work, a child whose deletion was lost after a switch from squash, a commit that landed as two changes, and a build's id that a restore gave out again.

**Cause.** It took a landing as right if either of two merges gave its tree, and one of those copied the gate's mistake. It counted landings by id alone, and never compared builds' ids.

**Fix.** There is one merge, git's own with grafts. A landing must not lack squashed work that its commit offers and main has undone. No approved commit may be in main already, as it is or squashed. A build's id may be planned once, and never over a recovered one.

**Test.** Nine doctored stories in `tests/audit/test_checks.py`.

**Cost.** One more merge for each squashed change that a landing is built on, up to 50. Not measured.
