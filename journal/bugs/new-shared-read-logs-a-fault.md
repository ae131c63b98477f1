# A read that all its readers had left was logged as a fault

**Found by** an independent, model-run tester, as a lead.

**How it showed.** A coordinator's log had "Task exception was never retrieved", with a traceback of an ordinary refusal. No answer was wrong.

**Cause.** Readers wait for a shared task under a shield. Once all were cancelled, nobody took its exception.

**Fix.** `shared_task` in `runtime/tasks.py` takes it. The shared read of the sign-in provider's keys uses that too.

**Test.** `test_a_read_that_fails_after_its_readers_have_left_is_no_fault`.

**Cost.** A real fault in a read that nobody waits for is not logged either.
