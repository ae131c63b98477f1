# The masks stopped learning, and missed three forms of trace

**Found by** an independent, model-run tester. Release 0.5.0 had all of them.

**How it showed.** A token from a traced `cat` reached the log after two traced RSA keys, or 300 traced values of `key`. So did one from `cat README token`, one from a file that a traced `NPM_TOKEN_FILE` named, and one after `Authorization:` with no space.

**Cause.** Learning stopped at 500 forms, since each secret that began like the output cost a search of all of it. The three patterns were too narrow.

**Fix.** Secrets that begin alike are kept sorted, and looked up only where their beginning occurs. So the limit only guards memory, and is 300,000 forms. Each argument of `cat` counts, and so does a traced variable that names a file.

Forgetting the oldest was dropped on paper: a job's real token usually comes first.

**Test.** `test_a_traced_file_is_learnt_whatever_else_the_trace_shows`.

**Cost.** After 100,000 traced secrets, the mask takes about 50 MB and handles 2 to 6 MB of output a second.

**What that fix broke.** The next tester showed that it hid the rest of lines such as `:authorization:test FAILED`. With no space, the word now needs its capital, or `Bearer`, `Basic` or `token` after it. The cases are in `test_a_credential_is_masked_wherever_the_chunks_end`.

**Three more forms** came from that tester: a named file that the job fills later, a file in a traced `SECRETS_DIR`, and a file's variable after a secret on one line. The mask now remembers what such variables name, and learns it at a traced `cat`.
The test of the first is `test_a_named_file_is_learnt_though_the_job_fetches_it_later`. A variable that is set before `set -x` leaves the same trace as `cat VERSION`, so it [has no fix](195-secret-from-a-file.md).
A traced `CACHE_KEY_FILE` looks like an `SSH_KEY_FILE`, so its file's lines are masked too.

**It also made good jobs time out.** With 5,000 traced paths of 85 lengths, each place where their beginning stood cost a search for each length, and a job of 3 s took 50 s. Each place now takes two or three searches, and the tester's change merged in 8 s on a loaded machine.
The tests are `test_secrets_of_many_lengths_cost_few_searches_where_only_their_beginning_shows` and the one after it.
