# A secret that nothing names reaches the log

**Found by** earlier independent, model-run testers. It is narrowed, and still open.

**How it shows.** A job fetches a token and prints it. Or dash traces a secret of several lines, whose second line looks like output.

**Cause.** The worker has never seen the value, and [the same bytes may be harmless](195-secret-from-a-file.md).

**Fix, in part.**

- The mask knows the tokens whose issuers mark them, by their prefixes: those of GitHub, GitLab, Slack, npm, PyPI and Vault, and JSON Web Tokens. It also hides the fields in which OAuth's and AWS's servers send theirs, such as `"access_token"`.
- In dash's trace, an assignment of one word has no command after it, and nor has one that begins as JSON, YAML or a file of settings does. So up to 30 lines before the trace goes on are part of its value.
- The trace is now read before anything in it is masked. So a file that `NPM_CREDENTIALS` names [is learnt](new-masked-path-hides-its-file.md), though its path is masked.

**Test.** `test_a_fetched_token_is_masked_if_its_issuer_marks_it`, and two tests that were expected failures: `test_so_is_one_with_lines_of_any_form[dash]` and `test_such_a_file_is_learnt_if_its_variable_is_named_like_a_secret`.

**Cost.** If a job turns its trace off unseen just after such an assignment, and on again within 30 lines, those lines are masked.

**What stays.** A fetched secret of no known form, and a traced one whose first line reads as a value and a command. Each has a strict expected failure in `tests/worker/test_open_leaks.py`.
