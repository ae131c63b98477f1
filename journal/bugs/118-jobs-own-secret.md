# A job's own secret was posted on the pull request

**Found by** an independent, model-run tester, on Gitea.

**How it showed.** A job ran under `set -x` with `NPM_TOKEN` and failed. The gate's comment quoted the end of the log, token and all.

**Cause.** The worker masked only the gate's own secrets.

**Fix.** It also masks variables whose names say that they are secret, and those in the job's key `secrets`. That key takes names, since the configuration is no place for values.
Names are matched by whole words, because `TOKENIZERS_PARALLELISM` and `GIT_AUTHOR_EMAIL` hold no secret. Masking all variables would have hidden every path.

The worker's variables were not enough. Jobs often read a secret from a file, and `set -x` then prints the assignment before any use. So the mask learns values from such lines, and from the job's command.
It does not learn from other output, where a test's `CSRF_TOKEN=missing` would hide that word from then on.

Writing this showed an older hole. If one secret began another, and a chunk of output ended between them, the rest of the longer one showed. The mask now decides what to hold back before it replaces anything.

The mask first knew one URL encoding and one of JSON, but libraries differ in what they escape. A second independent, model-run tester saw a key with `/` and `+` get through Python's `quote`, and a password through a form and a `repr`.
The mask now has the common variants. For a token of letters and digits they are all one string, so it costs no more.

**Tests.** `test_a_failure_shows_none_of_the_jobs_own_secrets`, on real Gitea, and `tests/worker/test_masking.py`.

**Cost.** On one busy core, ten secrets slow the mask from 113 MB/s to 76. Output that is all traces goes at 5 MB/s. With `DB_PASSWORD=postgres`, that word is masked everywhere in logs.

**What is left.** A secret that the job reads from a file, and prints with no trace before it, stays as printed. [Other forms of output](new-secret-from-a-file.md) were covered later.
