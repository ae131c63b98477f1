# A retried stack made every diff show every file

**Found by** an independent, model-run tester of the core. No release has it.

**How it showed.** After the retry of a stack of 50, the diffs behind it showed every file, and one broken package paused the gate. One change then got 56 controls.

**Cause.** Spans were counted with their repeats, and passed the limit. A control that had to show every file was taken for the widest, for which nothing waits, so each step started another.

**Fix.** [Debts](../what-a-diff-shows.md) hold each span once, and only for the change that owes it. A diff that must show every file has its own mark, `ALL_FILES`.

**Test.** `test_if_main_fails_the_borrowed_tests_the_gate_pauses_until_they_pass` bounds the builds of such a pause. The stack itself was checked only with the tester's scripts.

**Cost.** None was measured.
