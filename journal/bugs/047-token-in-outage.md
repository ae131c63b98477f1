# In an outage of GitHub's API, a valid git token was not used

Found by an independent, model-run tester of the clients.

**How it showed.** An urgent change could not land once the token was half-way through its life.

**Cause.** A failed renewal was an error.

**Fix.** The old token is used until it expires, and the renewal is tried once a minute.

**Test.** `test_git_keeps_its_token_while_the_api_is_down_until_it_expires` in `tests/forge/github/test_github.py`.

**Cost.** None.
