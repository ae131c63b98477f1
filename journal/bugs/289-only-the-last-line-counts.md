# In a job of several lines, only the last could fail it

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A jobs file had `sh unit.sh` and `sh lint.sh` on two lines of one `command`, as people write steps for a hosted CI. A change that failed the first line merged.

**Cause.** The job's shell ran without `-e`.

**Fix.** It runs with `-e`. A warning from `check` would have left the default wrong. Using `-e` only for commands of several lines would have spared some jobs the upgrade step, but `unit; lint` is the same mistake. The shell still ignores a failure before `&&` or `|`, as the default shell of GitHub Actions does, and the manual says so. Debian's `/bin/sh` has no `pipefail`.

**Test.** `test_any_line_can_fail_a_job`.

**Cost.** A job that counts on going on after a failure must begin with `set +e`. Three of the manual's recipes needed an edit for that.
