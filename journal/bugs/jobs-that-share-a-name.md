# Jobs that share a check's name

An independent, model-run tester got a false pass before 0.5.0 was released. Two jobs reported under one name, as in a matrix whose job name leaves an axis out. The first to succeed landed the change, and the other then failed.

## The cause

The gate took a name for one job. It did demand that every run of a name passes, but Gitea Actions writes no status that repeats that name's last state, so the second job's `pending` was never in the history. By the same rule, the second job's `success` could be missing, which would have held a good build until its timeout.

## The fix

| Source | Now |
| --- | --- |
| Gitea Actions | A pass counts only once Gitea's list of jobs shows that every job of that name has succeeded. That list has queued jobs too. Release 1.25 lists a commit's runs only for an owner, so there the gate knows just the runs that its webhook has told this leader of. The first fix let any other pass count, and the tester got the false pass again after a restart. Such a pass now waits 30 s for a webhook, and then loses the build. Two workflow files of one name can still hide from a new leader on that release. |
| `POST /v1/checks` | A second `running` report with another link loses the build, and says why. Waiting for both runs was rejected: it would seem to work, and still pass a build whose second job had not left the CI's queue. |
| Other commit statuses | Unchanged. A CI may give one run a link while it is queued and another once it runs, so links can't tell two jobs apart. The manual demands a name for each job. |

The tests are `test_gitea_actions_jobs_that_share_a_name_must_all_pass` and `test_two_jobs_that_report_under_one_name_pass_nothing`.
