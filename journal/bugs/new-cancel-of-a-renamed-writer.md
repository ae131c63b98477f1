# A deleted `/cancel` was missed if its writer was renamed at once

**Found by** an independent, model-run tester, who saw it once.

**How it showed.** The pull request landed.

**Cause.** The stored `/cancel` has its writer's login, and rights are asked for at the next look. Gitea knew no rights of the old name.

**Fix.** For an unknown name, the gate follows Gitea's redirect to the new one.

**Test.** `test_a_writer_keeps_the_right_to_cancel_under_a_former_name`.

**Cost.** Four more calls for each name that Gitea does not know.

**What is left.** GitHub, and an author who may not write, were not tried. Storing each writer's id would cover both.
