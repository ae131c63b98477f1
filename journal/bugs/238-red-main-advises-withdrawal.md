# A red main's pause advised a useless withdrawal

**Found by** an independent, model-run tester.

**How it showed.** It said that withdrawing an innocent change would end the pause, though the job ran every test. The manual's first job needed a plugin that it did not name.

**Cause.** The sentence took every job to select tests, which the gate can't know.

**Fix.** The sentence states that condition, and the manual names the plugin.

**Test.** `test_a_red_main_promises_nothing_of_a_withdrawal_if_the_job_selects_no_tests`.

**Cost.** None.
