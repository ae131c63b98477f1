# One author's approvals by commit id stalled the leader

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** Each of 6,000 changes edited one common file and two of its own. By the tester's figures, with 5,000 queued, 1,000 more cost the leader 35 s of CPU, and `status` got no answer for 20 s. 0.7.0 took 2 s and 0.5 s.

**Cause.** The index gave every change that shared a file. A queued one is replaced only if it shares half its files or its title, so the others stayed there, and were compared again at each approval.

**Fix.** Queued changes are filed by title and file, and by size and file. The two sizes say how many files must be shared, so it is enough to look under the rarest few. An ended change needs no such care, since any shared file replaces it, and it then leaves the index.

**Test.** `tests/stories/test_open_work.py`, which also compares the index with a search of all changes.

**Cost.** A queued change has two entries for each file, where it had one. In single runs of the index and the rule alone, an approval takes 0.04 ms with 100 such changes queued and 0.03 ms with 5,000. It took 0.6 and 23 ms.
