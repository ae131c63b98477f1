"""Is the queue moving, and what keeps it moving under any policy? No promise of safety rests on this.

Read in this order:

    trend             the last day's verdicts and worker time, and how long a run takes
    stalls            says when the first change has waited too long, and why
    fallback          lets a plain policy take over from one that leaves it waiting
    giving_way        takes workers from speculative builds, for the first change or for another gate
    scarce_labels     plans for few builds while the queue needs a job that few workers can run
"""
