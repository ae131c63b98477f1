# A restore lost a confirmed pause, or forgot a failure on a widened diff

**Found by** an independent, model-run tester.

**How it showed.** Both happened while the origin took no pushes, and the store was then lost. A change landed in the freeze, and another without the test that it had failed.

**Cause.** A restore knew only what the origin had, and a pause was confirmed without waiting for that.

**Fix.** A pause holds at once, but gets 503 until the origin has it. So does a resume that names its pause. A bare resume does not, since its repeat could end another pause. Each coordinator also keeps the latest orders and widened failures in its folder (`coordinator/restore/last_seen.py`), and a catch-up adds those that hold changes back.

**Test.** `test_with_the_origin_down_orders_take_effect_and_are_not_confirmed` and `test_a_widened_failure_that_the_origin_never_took_is_still_owed`.

**Cost.** `tollgate pause` exits with 1 while the origin is down, and says that the pause is in force. Each coordinator rewrites a small file after each batch of approvals or endings.

**Found on the way.** A catch-up's orders could be split over several appends, and half of them would have passed for all. They now go in one, of up to 512 KiB (`test_a_catch_up_stores_all_of_the_orders_or_none`).

**The folders were not enough.** The failure was still forgotten if they were lost too. A chain build with a widened diff now starts only once the origin knows of that diff (`Outbox.may_start`). If pushes fail, the pause `cant_build` says why it waits. `test_a_diff_that_was_widened_and_failed_is_as_wide_after_a_restore` shows both.
Such a build starts a second and one push later. After a restore its change owes that diff even if the build had passed.

**Checked later.** With these fixes taken out together, each of the four tests failed, in five of their six cases.

**The outside case** of the widened failure can't tell, since that build no longer starts while pushes fail. A model-run reviewer, who did not write the fix, made a copy whose origin refuses pushes from the moment that the widened job begins. The change fails the test, the store is lost, and the check is the same.
It shows the bug on 0.5.0, and holds on 0.6.0, in one run each. The coordinators' folders were kept, as in the original.
