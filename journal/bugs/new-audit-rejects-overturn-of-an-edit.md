# The audit rejected a right overturn of an edit of the jobs

**Found by** the first storms that mixed edits of the jobs with appeals, while 0.8.0 was being made.

**How it showed.** The audit said that a verdict was overturned by too few passes, though its tree had passed often enough.

**Cause.** The edit had failed main's jobs. The pass that opened its rebuilds ran its own jobs, with main's in its companion, and the audit compared only the two builds' digests.

**Fix.** Any passed chain build of the edit's own candidate counts, since it can't pass without its companion.

**Test.** `test_they_hold_when_the_features_are_mixed[scouted-EditsAndAppeals]`, in seed 9.

**Cost.** None.
