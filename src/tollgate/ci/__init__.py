"""Runs builds on the CI that a team already has, in place of the gate's own workers. Read in this order:

    executor         records each build, and then has it pushed
    preparer         makes the parent of its commit
    branches         pushes and deletes the branches that the CI builds
    inbox            takes the reports that the CI posts; others come from the forge
    one_run          says which reports count
    tracker          follows a build to its end
    cancels          stops the runs that are no longer wanted
    late_reports     voids a pass that the CI later contradicts
    wording          words all that for people

`trial` and `cached_results` are for `tollgate check`, which tries a CI before the gate relies on it.
"""
