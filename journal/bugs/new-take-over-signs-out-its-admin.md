# A take-over told its own admin only that their sign-in was refused

Found by an independent, model-run tester of restores. It came with [the fix that ends every sign-in](308-restore-undoes-a-sign-out.md).

**How it showed.** A signed-in admin ran `tollgate take-over` on a restored store. The gate took over, but the command said that the gate did not know the token.

**Cause.** The take-over ends every sign-in. If the backup is some epochs behind the origin, the leader then steps down to get a higher one, before it has answered. The client repeats the request, and gets a 401. A failover or a slow catch-up has the same result.

**Fix.** The command first checks that its token is valid. A 401 after that means that the sign-in ended meanwhile. The command then says that the gate has most likely taken over, why it can't confirm that, and how to check.

It still exits with 1 in that case. A restore at another gate of the store ends sign-ins too, and the gate can still refuse the take-over, so success would be a guess. Sparing the admin's session was rejected, since the restored store may lack its sign-out. A script that needs the exit status uses an admin token, which outlasts a take-over.

**Test.** `test_an_admin_whom_their_own_take_over_signs_out_is_told_what_to_do` in `tests/signin/test_on_a_cluster.py`.

**Cost.** One more request for each `tollgate take-over`.
