"""Which jobs does each build run, and against which diff? A retry must never run less than what failed.

Read in this order:

    diffs             the commit of main that a build is compared with
    scopes            the jobs that a build leaves out, if some have `paths`
    job_sets          the job definitions that a digest names
    job_edits         takes a change that edits the jobs file through the queue
    apply_jobs        the transitions of those definitions, and of waivers
"""
