"""Checks the five promises from the record and from git. It shares no code with what it checks, on purpose.

    checks            the whole audit, and the way in
    evidence          what it reads: the record, a copy of the origin, and the logs of clients and workers
    history           what the record says happened
    findings          the checks by name, and what they found

    record_checks     each decision against the record before it, with `proofs`, `pending` and `appeals`
    git_checks        the record against the origin, with `merge_checks` and `job_checks`
    log_checks        the record against what clients and workers wrote down themselves

`caps`, `ci_checks`, `quarantine` and `sides` each check one feature. `origin` and `shell` ask git.
"""
