# A try got a withheld secret after a restore, or after `up` had dropped its gate's table

**Found by** an independent, model-run tester.

**How it showed.** A variable that a retired job had listed reached a try after a restore or a take-over. And `[gates.tries]` with `secrets = []` was missing from the file that `up` saved, so that gate went on inheriting the secret.

**Cause.** The names of past secrets were only in the store. `up` took an empty table for no table, which is true at the top of the file but not under a gate.

**Fix.** A try gets [only the variables that are allowed](../allow-list-for-tries.md), so the list of past names is deleted. A file that a withheld variable names is hidden whatever the variable is called. `up` tells a gate's empty table from none.

**Test.** `test_a_try_gets_no_file_that_a_withheld_variable_or_another_jobs_command_names`. `test_what_is_saved_loads_to_the_same_settings_for_every_gate` saves 400 random configurations over random files.

**Cost.** A snapshot's `secret_names` is ignored.
