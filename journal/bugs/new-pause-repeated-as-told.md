# Repeating an unconfirmed `pause` left pauses behind, and `resume --all` ended only one

**Found by** an independent, model-run tester.

**How it showed.** With the origin down, `tollgate pause` said to repeat it. Each repeat made one more pause, and only the last printed an id. `resume --all` said that the order was in force, but two of three pauses remained.

**Cause.** Since [216](216-restore-loses-pause-or-failure.md), these orders get 503 until the origin has them. Since [222](222-two-admins-share-a-pause.md), each run has a new key. The first 503 ended the loop over the pauses.

**Fix.** The command keeps the key of an unconfirmed pause beside the saved sessions, and the next run with the same words takes it (`cli/unconfirmed.py`). `resume` sends the remaining requests after a 503, and reports any that ended otherwise.

**Test.** `test_a_pause_is_repeated_with_its_key_until_it_is_confirmed` and `test_resuming_all_asks_for_each_though_none_is_confirmed`.

**Cost.** An empty file stays for each unconfirmed pause that nobody repeats. A repeat from another home folder is still a second pause.

**Rejected.** The leader could hand an unconfirmed pause to the next request that is alike. Two admins would then share one pause again. See [the repeat from another home](new-pause-from-another-home.md).

**Ctrl-C** at first kept no key, as the next tester showed, and now does (`test_so_is_one_that_was_interrupted`).
