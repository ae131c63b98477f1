# A fetched secret leaks if the path of its file is masked too

**Found by** an independent, model-run tester of the fix for secret files that a job fills later. Release 0.5.0 has it too. It was mended in 0.8.0.

**How it shows.** A job traces `export NPM_CREDENTIALS=PATH`, fills that file, and uses `$(cat PATH)`. The secret is logged. With `NPM_TOKEN_FILE` it is masked.

**Cause,** by reading. The path is taken for a secret, so the reader of the trace sees only `cat ***`.

**Fix.** The trace is read for files before anything in it is masked.

**Test.** `test_such_a_file_is_learnt_if_its_variable_is_named_like_a_secret`.
