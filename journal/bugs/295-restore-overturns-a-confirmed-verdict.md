# A restore of a day-old backup overturned a confirmed verdict

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** The backup had the verdict pending. Restored over a day later, its record read `lapsed, restored, upheld, overturned`, for a change that had never passed.

**Cause.** `Gate.step` planned appeals before the store had been compared with the origin. Other parts each had a guard of their own, and the appeals had none.

**Fix.** One condition, `Gate._is_current`, stops all planning until main has been read, which follows the catch-up. The guards of urgency and advice are gone. A restore also gives a pending verdict another day, and an overdue last round its three days (N19), since it loses the builds that were under way.

**Test.** `test_a_confirmed_verdict_stays_so_though_an_old_backup_has_it_pending` and the two tests after it, in `tests/coordinator/test_restored_appeals.py`.

**Cost.** While a new leader can't read the origin, it archives nothing and no appeal's time runs out. It started no builds then before either.
