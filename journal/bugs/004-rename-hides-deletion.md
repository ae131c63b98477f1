# Git paired a deletion with another change's new file

**Found by** an independent, model-run tester who worked as a new user.

**How it showed.** One change deleted a file and failed. The next added an equal file elsewhere. `git diff --name-only` listed only the new name, so that build skipped the first package, passed and carried the broken change.

**Cause.** Git detects renames by default.

**Fix.** A checkout sets `diff.renames = false`. A job that asks for `-M` still gets renames.

**Test.** `test_a_deleted_file_shows_though_another_change_adds_its_like`.

**Cost.** A job now sees the old name of a renamed file, as a deletion.
