# The roll-back to 0.1.0 lost a queued change, and called a merged one withdrawn

**Found by** an independent, model-run tester of the runbook.

**How it showed.** A retry of a change in the backup answered 404. A change that had reached main by an outside push read as withdrawn.

**Cause.** 0.1.0's catch-up reads no endings. It skips a pin whose commit it thinks is queued, and withdraws whatever has no pin.

**Fix.** The steps now include `scripts/catch_up_0_1.py`, which runs on 0.1.0's own code, and gives the restored store every ending and pin first. That also keeps the
withdrawals and keys since the backup, which were a known loss. The tester's script was adapted to that, and its copy still fails on 0.3.0.

**Since 0.5.0** the script and those steps are gone, since they served only a program four releases old. Data of 0.1.0 still opens.

**Test.** None in the suite, which has no old release to run. The tester's script, reading the steps from the runbook, holds with 693b42d.

**Cost.** 0.1.0 can't store a failure without its build, so a failure since the backup reads as withdrawn, with a note.

**What did not work.** No order of git commands does it: 0.1.0 ignores pins below the highest id that it has seen, so two passes lose the retry too. That was read from
its code, not run.
