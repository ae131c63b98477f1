# A job left files that the gate then ran or read

**Found by** the project's own notes, as a known limit. An independent, model-run tester then showed it on real processes.

**How it showed.** A change that failed left a `~/.netrc`, an included git setting, a `sitecustomize.py`, or a program behind a link. The gate used each outside any sandbox.

**Cause.** Protection went by a list of names, and only a name that existed could be covered.

**Fix.** A job's home is an overlay of the real one. Only listed caches are shared. Outside the home, links on the way to a search path are pinned, the programs that links lead to are copied, and missing folders and includes are created so that they can be covered. [The job's home](../job-home.md) has the options.

**Test.** `test_what_a_job_writes_in_the_home_ends_with_it` and `test_nor_can_it_plant_one_behind_a_link_or_a_missing_name`.

**Cost.** A job's start takes about twice as long: see [what a job costs](../job-costs.md). No file can be renamed or hard-linked between the home and the checkout or `/tmp`. Three tests that did so now use a folder outside the home, or stay within `~/.cache`.

**What the first fix broke.** An independent, model-run tester of the fix found these, and each has a test now.

- A `flock` in the home excluded nobody, and a broken change landed.
- Cargo's registry was shared, and its locks were not, since no job could create them. The worker does.
- A job could replace the target of a linked cache with a link back into the home. Only links that jobs can't change are followed now, and shown folders are pinned.
- Each folder of the home was a mount, so `rm -r ~/venv` failed. The home is one overlay now.
- As in 0.3.0, a history file that links to `/dev/null` made that a plain file.

**Left, as [stated limits](../job-home.md#limits-and-not-bugs).** Locks of other kinds are [noticed too](new-lock-in-the-home.md), if they look like locks. Links across the home's edge fail. For an ordinary account, an overlay can't rename an existing folder, or write in one of a secondary group. A user namespace maps one group, and may not use redirects. [No other design](../job-home.md) does better without the old hole, so the fix stays.

The known issues list both limits. `test_a_cache_in_the_home_is_linked_into_the_checkout` and `test_an_ordinary_accounts_job_changes_any_folder_of_its_home` have the expected failures.
