# A job's last line could go unread, so its failure pattern was missed

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** A job printed a burst of lines, then the line that `failure_pattern` matches, and exited 0. The change landed. And with `junit = "."`, every failing build was lost.

**Cause.** Output was read for only two seconds after the job's end. That glob raises IndexError.

**Fix.** Output is read for as long as more comes, up to more than a pipe holds. The error is caught with its kin.

**Test.** `test_a_failure_in_the_last_line_counts_however_slowly_the_output_is_read` and the test after it.

**Cost.** One more second if a process outside the job holds its output open.
