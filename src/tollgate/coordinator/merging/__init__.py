"""Turns the candidates that the core asks for into trees, and hands builds to the executor.

A build passes through these, in this order:

    assembler        merges its candidate
    coverage         refuses a merge that would bring anything that was not approved
    job_choice       finds the jobs that its diff calls for
    quarantined      finds the failed tests that it may excuse
    job_bases        makes the base from which a job that selects tests sees its diff
    dispatcher       starts it

`lanes` lets the most urgent work go first, and `front_trouble` notices when the first change's work keeps
failing. `sides` does all these steps for a build that decides nothing, and `probes` merges for the search
for a failed change's partner. `rivals` names the other side of a conflict. With `rehearsal`, a standby does
the costly part of each merge in advance.
"""
