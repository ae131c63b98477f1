# A job inherited a password, and read a stopped gate's token

**Found by** an independent, model-run tester of the workers.

**How it showed.** A variable with the origin's password reached the job if the URL percent-encoded it, and so did any password of `git-credentials`. A job read the admin token of another gate of the account while that gate was down.

**Cause.** The filter of variables and the mask of logs each had a list of secrets, and only the mask's was decoded. A gate's paths were listed only while it ran.

**Fix.** One function gives both their secrets, for all of the account's gates, and a long secret counts anywhere in a value. Each node also lists its paths in the account's state folder, until its tokens are deleted.

**Test.** `test_no_variable_holds_a_secret_of_any_gate_in_any_form` and `test_a_stopped_gates_files_are_hidden_for_as_long_as_it_has_tokens`.

**Cost.** A mount for each stopped gate, at each job's start. It was not timed.

**Left.** A gate is known only once one of its nodes has run under 0.4.0, with a home that it can write.
