# A damaged backup was accepted, and wiped the store

**Found by** an independent, model-run tester of the runbook, for whom 3 of 25,960 single flipped bits did it.

**How it showed.** `store restore --replace` said "Restored: 0 rows" for a file that `gzip -t` refuses.

**Cause.** A page length of zero was taken for the end of the file, so gzip never reached its checksum. Nothing looked at what the rows held.

**Fix.** The file is read to its end. It must hold an identity, a log without gaps up to its head, and a snapshot with the right digest (`Contents` in `store/backup.py`).
A new backup is read back in the same way before it gets its name.

**Test.** `test_a_length_that_damage_has_made_zero_is_not_the_end_of_a_backup` and `test_a_backup_that_lacks_a_row_is_refused`.

**Cost.** A backup is read once more when it is made. That was not timed.

**What did not work.** The first check hashed every chunk of the snapshot's slot. Reading it, an independent, model-run tester of the first fix saw that chunks of a save
that was cut short would fail a good backup.
