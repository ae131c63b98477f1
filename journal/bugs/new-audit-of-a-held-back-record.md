# The audit reported a breach while a push got no reply

**Found by** an independent, model-run tester.

**How it showed.** A landing's push also carried a withdrawal. The origin took it, and its reply was held up. `audit` exited with 1, and said that no landing on record had made main's commit. Afterwards it exited with 0.

**Cause.** A page of events stops short of an ending that the origin is not known to have, which also hid the later intent to land. The audit took the empty page for the record's end.

**Fix.** Such a page has `held_back` set, and the audit then says that it could not run. A 503 for that page would have broken programs that poll the events through an outage.

**Test.** `test_a_record_whose_end_is_held_back_is_not_audited`, and `test_an_ending_is_not_shown_while_the_origin_lacks_it` for the flag.

**Cost.** The audit exits with 2 for as long as an ending is hidden, where it used to check the record up to there. That includes a dry run which has ended a change that is still pinned from when the gate was live.
