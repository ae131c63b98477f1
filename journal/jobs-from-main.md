# Jobs from main

Only the operator could edit a job, by a rolling restart that voided every build. Each candidate now has the jobs in its own tree, and an edit must pass both those and its parent's. `core/job_edits.py` has the rule.
