# An undo that is approved while its parent lands can be missing from a diff

**This is open.**

**Found by** the seeded test of diffs, once, in a full run of the suite. It has not been repeated, or shown on separate processes.

**How it showed.** A change edited a file, and a second on top of it undid the edit. While both were landing, a third was approved that made the same undoing on top of the first. The diff of a chain build that held the third lacked the file.
In that run the third changed nothing on main, so no untested content landed.

**Cause, from reading the record, and not confirmed.** What a change touches is remembered under its id and its needs (`coordinator/merging/job_bases.py`). The third was recorded with no needs, but seems to have been compared with a main that
lacked its parent. Against that main it touches nothing.

**Test.** `test_every_diff_of_a_random_queue_shows_what_it_must` keeps its assertions, but is marked as an expected failure that is not strict, since the race is rare. Until this is fixed it therefore guards nothing: the other tests of its file do.
The next step is a test that holds the landing at the right moment, then the fix, and then removing that mark.
