# One move of main outgrew a row, and killed every leader

Found by three independent, model-run testers.

**How it showed.** A rewind under 400 changes, a push under a stack of 460, or a restore under a deep stack ended every term with the same error.

**Cause.** `main_moved` held the new `covers` of every queued change.

**Fix.** [`covers` never grows](021-dropped-commits-come-back.md), so a rewind records nothing. Commits that arrived are listed once each, in `reached` records of up to 5,000. One walk now serves the whole queue.

**Test.** `test_a_move_of_main_under_a_deep_stack_records_only_what_arrived` in `tests/coordinator/test_squashed_work.py`. One outside case expected to withdraw a change that now fails first. A copy of it accepts that verdict, and still fails on 0.3.0.

**Cost.** `main_moved` no longer lists `covers`.
