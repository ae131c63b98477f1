# Five small faults of the dashboard

**Found by** an independent, model-run tester.

**How it showed.** Retry was offered for a child of a withdrawn change, and then refused. A dialog outlived a sign-out in another tab. An author's address found nothing. A stopped or mistyped gate showed raw JSON. A reason of only spaces was taken.

**Cause.** Each was a case that the page had not met.

**Fix.** The offer now runs the retry's own checks, and the page names the command that works. Signing out empties the dialog. A word with an @ is also looked for in the address. The server in front of the gates answers a browser with a page. The reason needs more than spaces.

**Test.** `tests/dashboard/test_true_pages.py`, `test_gates_page.py` and `test_a_change_is_found_by_its_authors_address_but_not_by_a_word_of_that`.

**Cost.** A search with an @ scans the index of the history, which is built again once.
