# A leader whose copy of the archive was damaged twice gave 503 for ten minutes

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** Reads of old changes and repeats of old keys got 503, and the leader made way for nobody.

**Cause.** The whole archive was fetched at most once in ten minutes, and an attempt that had failed counted too. No check of a leader's fitness looked at the archive.

**Fix.** A copy that has failed a read is fetched again after ten times the length of the last fetch. A coordinator with such a copy is unfit, so a leader steps down for a standby that has none.

**Test.** `test_a_damaged_copy_is_fetched_again_each_time`, in `tests/coordinator/test_moved_rows.py`, and `test_a_leader_whose_archive_stays_damaged_makes_way`, in `test_making_way.py`.

**Cost.** A disk that keeps damaging the copy has it fetched for up to a tenth of the time. A leader whose fetch takes over about five seconds may make way before that ends.
