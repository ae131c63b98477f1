# A restore hid a withdrawal that had been acknowledged, and moved the time of a landing

**Found by** an independent, model-run tester, under `pushes_per_minute`.

**How it showed.** For 13 s after a restore, a withdrawn change was listed as queued. It could not have landed. In another run, two merged changes were dated by the restore.

**Cause.** Each backup was taken while a push waited for its turn. The first said that the origin lacked the ending, so the gate hid it until it had pushed it again. The second held the intent, and its landing was recorded at the time of the restore.

**Fix.** A restored gate looks up the origin's endings before it answers. It shows those that are there, and dates such a landing by them.

**Test.** Two of the tests of backups in `tests/coordinator/test_shared_pushes.py`.

**Cost.** Up to two more reads of the origin in a restore.
