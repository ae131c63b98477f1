# The passwords in a list of URLs were not masked

Found by an independent, model-run tester of the workers.

**How it showed.** A variable held two URLs with a comma between them, as NATS takes them. A failing test printed the first password by itself, and the log showed it. The second was not masked either.

**Cause.** A value was split only at spaces, and a password runs to the last `@` of its word. So the mask learned one long text, from the first password to the last.

**Fix.** Each word is also split at every `://`, whatever separates the URLs. A part that has a login is split at commas too, for lists that name their scheme once. The whole word still counts, since a password may have any of these characters in it.

**Test.** `test_each_password_in_a_list_of_urls_is_masked_by_itself` in `tests/worker/test_masking.py`.

**Cost.** Finding the passwords takes 21 µs instead of 12 for one URL, and 24 ms instead of 12 for a list of 1,000.
