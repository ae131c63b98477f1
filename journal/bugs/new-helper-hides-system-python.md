# A credential helper in a virtual environment hid the system's Python from jobs

**Found by** an independent, model-run tester of the fixes.

**How it showed.** The worker's git had a helper that began with a virtual environment's `python`. Every job that ran `/usr/bin/python3` got "Permission denied", and the gate paused for a red main.

**Cause.** The files that a helper names are hidden unless they are in a system folder. That went by the name as written, but hiding a link hides its target.

**Fix.** A link to a program in a system folder of programs is not hidden.

**Test.** `test_a_helpers_link_to_a_program_of_the_system_is_not_hidden`, which failed before the fix. The tester's script holds.

**Cost.** None was measured. A link to any other file under `/usr` is still hidden, since it may be a secret.

That tester also found [root's folders in the job account's home](new-roots-folders-in-the-jobs-home.md).
