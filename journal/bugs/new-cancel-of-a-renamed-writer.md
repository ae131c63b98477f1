# A deleted `/cancel` was missed if its writer was renamed at once

**Found by** an independent, model-run tester, who saw it once.

**How it showed.** The pull request landed.

**Cause.** The stored `/cancel` has its writer's login, and rights are asked for at the next look. Gitea knew no rights of the old name.

**Fix.** For an unknown name, the gate follows Gitea's redirect to the new one.

**Test.** `test_a_writer_keeps_the_right_to_cancel_under_a_former_name`.

**Cost.** Four more calls for each name that Gitea does not know.

**That was not enough.** It still showed on GitHub, and for an author who may not write. The gate now stores the account's number from the webhook, and asks the forge for its present name.
That costs one call at each look, for each `/cancel` that the timeline no longer shows. The redirect stays for those that earlier releases stored.
The test is `test_so_does_one_whose_writer_is_then_renamed`, on real Gitea and on the stand-in for GitHub.
