# After two restores, `search` and `report` lacked changes for good

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** In a dry run, an operator restored too old a backup and then the right one. `show` had eight ended changes, and `search` and `report` three.

**Cause.** The index noted the ids that the first restore lacked as done. It was kept at the second, since its latest ending was in that backup too.

**Fix.** The index's version now covers the ids of builds that restores have skipped, so each restore starts it anew. The store's identity would not do: a leader may open the index before the restore has changed that.

**Test.** `test_changes_that_one_restore_lacked_are_found_after_the_next`. The tester's script holds.

**Cost.** Each coordinator indexes the history again after every restore, as it already did after most.
