# The error of an outage that was over hid the present one

**Found by** CI, where `test_nothing_is_withdrawn_while_gitea_is_down_or_hides_the_repository` [failed once](../races-in-ci.md).

**How it showed.** Gitea was down, came back, and hid the repository. `tollgate status` went on saying that Gitea does not answer, and left out that the repository answers 404.

**Cause.** Status showed three errors, those of the activities that had failed first. The settings are checked only after a sync that works, so their error from the outage stayed.
With the errors of the sync and of a status, it filled all three places.

**Fix.** Status shows the three latest. An old error still shows while there is room, until its activity runs again.

**Test.** `test_the_error_of_an_outage_that_is_over_hides_no_later_one`. The story is unchanged.

**Cost.** With more than three lasting errors, those that are shown take turns.

**Failed attempts.** None at the fix. The story fails about one time in a hundred, so my first 120 runs of it and of two variants showed nothing.
