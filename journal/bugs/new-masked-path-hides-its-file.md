# A fetched secret leaks if the path of its file is masked too

**Found by** an independent, model-run tester of the fix for secret files that a job fills later. Release 0.5.0 has it too. It is open, as one form of a secret that a job fetches.

**How it shows.** A job traces `export NPM_CREDENTIALS=PATH`, fills that file, and uses `$(cat PATH)`. The secret is logged. With `NPM_TOKEN_FILE` it is masked.

**Cause,** by reading. The path is taken for a secret, so the reader of the trace sees only `cat ***`.

**Left to try.** No fix was tried. A masked `cat` could have all named files read again.

**Test.** `test_such_a_file_is_learnt_if_its_variable_is_named_like_a_secret` is a strict expected failure.
