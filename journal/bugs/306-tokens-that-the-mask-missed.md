# The log showed a token from a sealed job's own file, from a renewed file, or in a common encoding

**Found by** an independent, model-run tester.

**How it showed.** A traced `cat /tmp/token` masked nothing in a sealed job. A token that an agent renewed during the job was shown. So were curl's `%2b`, Gson's `\u003d`, and a password of seven characters in base64.

**Cause.** The worker looked for a job's files among the machine's, read the named files only once, and searched for a list of whole encodings.

**Fix.**

- The reaper hands the worker the sandbox's root and mount namespace before the job starts. The worker reads the job's files through those, even once the job has ended, and follows links as the job would. So a job can no longer have it read a hidden file.
- After each piece of output, and before masking that, the worker looks whether a named file or folder has changed. It also watches the latest 32 such files as the job sees them.
- The mask undoes the escapes of URLs, of strings and of HTML in the output, and searches each of those readings. The list of encoders is gone. In base64 it searches for every digit that depends on the secret alone.

**Test.** `tests/worker/test_fetched_secrets.py`, `test_a_file_that_is_renewed_is_learnt_again`, `test_and_whichever_of_its_characters_are_escaped_and_wherever_the_chunks_end` and `test_a_short_password_is_masked_in_base64`.

**Cost.** These are the ranges of three turns each on one core, with five secrets and one named file.

| Output | 0.7.0, in pieces of 64 KiB | Now | 0.7.0, one line | Now |
| --- | --- | --- | --- | --- |
| Pytest's | 5.7 to 5.8 MB/s | 3.9 to 5.2 | 50 µs | 67 to 88 |
| JSON with escapes | 4.6 to 4.7 | 3.3 to 3.5 | 52 to 55 | 143 to 151 |
| A trace | 2.4 | 2.4 to 2.5 | 63 to 65 | 83 to 91 |
| Two ellipses in each line | 5.6 to 5.7 | 2.2 to 2.3 | 48 to 49 | 75 to 82 |

**What stays.** The worker reads a file after the job has printed, so it misses one that the job has deleted by then. A secret that is escaped twice is not found.
