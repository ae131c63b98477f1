# `approve` took a tag for the branch of the same name

**Found by** an independent, model-run tester of the clients and connectors.

**How it showed.** The tag's older commit landed, and `--wait` exited 0.

**Cause.** Git prefers the tag, and the command silenced git's warning.

**Fix.** It refuses such a name, and says how to write either.

**Test.** `test_a_name_of_both_a_branch_and_a_tag_is_refused`.

**Cost.** A script that approves by such a name must add `heads/` or `tags/`.

An independent, model-run tester of this fix saw it refuse a branch that was only named like a short id, of which git warns in the same words. That is taken again (`test_a_branch_may_be_named_like_a_short_id`).
