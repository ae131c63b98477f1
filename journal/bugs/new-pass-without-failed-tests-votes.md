# A pass that skipped the failed tests helped a change to land

**Found by** reading the code, while fixing [bug 14](014-crawl-behind-slow-change.md), whose fix makes such passes more common.

**How it showed.** In a test, a tree failed twice with a slow change's tests, and could land after passing them once.

**Cause.** A tree must pass as often as it has failed. That count took in passes whose diff lacked the failed tests: its own, and those of the trees on top.

**Fix.** A pass counts only if its diff shows all that the change owes.

**Test.** `test_a_pass_without_the_slow_tests_speaks_for_nobody_who_owes_them`.

**Cost.** A good change that has flaked may need another pass on its old base. That was not measured apart.
