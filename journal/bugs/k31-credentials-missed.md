# A job could read credentials that the hiding missed

**Found by** the project's own notes.

**How it showed.** A helper found its file after a `cd`, or took its password from a variable with a plain name.

**Cause.** Only absolute paths, and variables that were named like secrets, were looked for.

**Fix.** Names are also tried in each folder that a helper changes to. Every variable that a helper reads is withheld, but for paths and the likes of `LANG`. In the home, a hidden file now stays hidden when it is replaced.

**Test.** Three more cases in `tests/worker/test_credentials.py`.

**Cost.** None.

**Left.** A helper is a program, so no search finds all that it may read. An ssh agent that starts after the job is still in reach. `--job-user` closes both.
