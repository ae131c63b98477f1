# An admin's key was read as a pull request's number

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** An approval with the key `github/RUN/1` was withdrawn as closed, or paused merging.

**Cause.** Format 1 had the number only in the key, and only other tokens were refused such keys.

**Fix.** An admin is refused a key of that form too.

**Test.** `test_an_admins_key_cannot_pass_for_a_pull_requests` in `tests/coordinator/test_returns.py`.

**Cost.** None.
