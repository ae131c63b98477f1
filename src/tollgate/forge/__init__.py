"""Turns reviews on a code forge into approvals, and shows the gate's progress on pull requests.

A webhook only says where to look. The gate reads the pull request before it queues it, and again just
before it pushes, so no promise rests on a webhook. Read in this order:

    interface        what the bridge needs from a forge (`gitea`, `github`), and from the gate
    bridge           decides when to read which pull request
    reconciler       reads one, and makes it and the queue agree
    pull_snapshot    what follows from that reading, with no I/O
    timeline         which requests to merge still stand
    terms            ties a change to its pull request
    entry            may it enter the queue?
    stacks           would it land another pull request's commits? `stack_reader` reads the facts
    eligibility      may its change stay in the queue?
    clearance        may its change be pushed now?
    report           what it has yet to be told, in the words of `messages`; `ticker` updates its position

A forge forgets things, so these keep what the gate has seen, in the store, through `memory`:

    request_log      the requests that must not count again
    ownership        which pull requests have held which commit
    outage_windows   when the gate could not see the forge
    rewinds          when main lost which commits

`tries` answers `/try`. `ci_checks`, `ci_reports` and `jenkins` read the results of a team's own CI.
`registry`, `connection`, `webhooks`, `batches` and `troubles` are plumbing.
"""
