# A verdict named an innocent change as the partner

**Found by** a trial of `verification/` on a running gate, with a job that selects by diff.

**How it showed.** A verdict read "its tests failed together with change 52", and said that builds without 52 did not fail so. The true partner was 51, and no build of the change without 52 had passed. The pool was too busy for the search to correct it.

**Cause.** `scouted` named the partner of which blame was 99% sure. Blame takes a build that has run past the moment of a failure for an alibi, even if it then fails another test. With such a job, it need not have run the first test at all.

**Fix.** A partner is named only by elimination (`policy/scouted/inference/blame.py`). Whole passes of the culprit must have held every other change that its failures have in common. Otherwise the search names it later.

**Test.** `test_a_partner_is_certain_only_once_passes_have_cleared_all_others`. The trial met it once, and was not made to meet it again.

**Cost.** On six days of `field`, 6 of 56 partners are named with the verdict, where 0.3.0 named 8. The search names all the others.
