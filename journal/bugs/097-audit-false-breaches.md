# `audit` reported breaches that had not happened

**Found by** independent, model-run testers of plain use, of the runbook and of large inputs.

**How it showed.** It exited 1 after a push that followed `git pull`, a cherry-pick of a landing, a take-over under squash, a dry run beside a live gate, and trimming just before an edit of the job. It did so too under personal git settings, and when a long path kept it from running.

**Cause.** It looked for squashes only on main's first-parent line since the record began, and took every trailer for the gate's word. It merged with the account's settings, and had one exit status for everything.

**Fix.** Squashes come from the record and the origin's endings, and git is told of them by grafts. A commit with trailers is the gate's only if they match the record and it has the gate's committer. Others, and a dry run's neighbours, are listed as unchecked. Only fetching uses the account's settings. Ranges of commits no longer go by dates. A failure to run exits 2. Three leads were real too, and are mended: unrelated histories, trimming between two pages, and an unexplained landing long after a restore.

**Test.** `tests/audit/test_no_false_alarms.py`.

**Cost.** It lists all of main's commits a few times, and git uses no commit graph beside grafts. Not measured.

**What else was tried or weighed.** Replace refs would do what grafts do, but would write to the repository. The gate's own history of squashes was not used, since that is what is under audit.
