# A token file that was unreadable for a moment ended the worker

**Found by** an independent, model-run tester of [another fix to tokens](new-unreadable-file-keeps-tokens.md). Release 0.5.0 has it too.

**How it showed.** `tollgate worker` exited when a file among the tokens was unreadable for 4 s. It could not start on a folder that Kubernetes had mounted, which holds a subfolder.

**Cause.** The worker reads every entry there, to mask its secrets. It passed over an `OSError`, but the reader of tokens turns that into another error.

**Fix.** It passes over that error too. A job can't read what its worker can't.

**Test.** `test_an_entry_among_the_tokens_that_cannot_be_read_is_passed_over` fails without the fix. Both of the tester's cases now hold.

**Cost.** None is known.
