# A close between two pages hid another pull request

Found by an independent, model-run tester of the clients. Another found that a slow listing hid an approval.

**How it showed.** A new leader never read the 51st open pull request, so its waiting `/merge` was not honoured.

**Cause.** Gitea pages by offset. And the next sync began at the date of the listing's reply, not at that of its request.

**Fix.** The open ones are listed until a pass adds none. The next sync begins at the forge's time before the request.

**Test.** `test_a_close_between_two_pages_hides_no_open_pull_request` in `tests/forge/test_gitea_ways.py`.

**Cost.** The open pull requests are listed twice, at a leader's start and at each sweep.
