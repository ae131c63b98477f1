# A host's refusal was laid at an innocent change

**Found by** an independent, model-run tester.

**How it showed.** A hook refused the eighth of twelve changes that one pass carried. `status` named the first, and an admin who followed the runbook withdrew seven good changes.

**Cause.** The pause always named the head of the queue, even if the push held more, or the host refused every push.

**Fix.** When the push of one carrying commit fails, the carried changes get builds of their own, and land apart. Changes are named only after the host has refused just those, passed a trial with no change in it, and refused them again (`coordinator/landing/host_trials.py`).

**Test.** `tests/stories/test_failed_pushes.py`, and `test_a_refusal_names_its_change_once_the_host_has_passed_a_trial`.

**Cost.** A refusal costs a build for each carried change, and a trial of up to four pushes a minute until one passes.

**Found later.** A stale `main.lock` on the host still got good changes named, since a trial fails at that stage anyway. No trial now follows git's `cannot lock ref` (`test_a_stale_lock_on_main_names_no_change`). Another refusal at that stage, as by a `reference-transaction` hook, can still name one.

**No fix exists within the promises.** The named change holds the queue until someone withdraws it, which `test_the_queue_goes_on_behind_a_change_that_the_host_refuses` shows. The queue could go on in three ways. To land others first breaks the queue's order. A withdrawal needs someone's request. And a change fails only by a failed build, while this one's build passed. A rule that an admin is about to mend, such as a signing key that has lost its trust, would also fail one good change after another.

**Since 0.7.0** such a change [fails in the push that passes it](../refused-changes.md).
