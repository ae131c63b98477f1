# An outside move of main makes intact refs look stale

**Found by** an independent, model-run tester of restores. It is still open.

**How it shows.** Since the last landing, main was forced back, or got a cherry-pick with a gate's trailers. After a restore, pinned changes are said to have no trace,
`resume` needs `--confirm`, and ids skip 100,000. Nothing is lost.

**Cause.** `Lineage.is_stale` takes main's last trailer for a later landing whenever the fence's last landing does not name it.

**Why it is open.** It errs on the safe side, and it was found too late to test a looser check. A fix could skip the commits that `Recovery._is_cherry_picked` knows,
and any that the fence's last landing descends from. That was not tried.

**Test.** `test_an_outside_move_of_main_is_no_sign_of_an_older_fence`, which is expected to fail.
