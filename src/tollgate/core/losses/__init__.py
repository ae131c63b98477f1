"""What does it mean when builds end with no result? A lost build is retried, but not for ever.

Read in this order:

    lost_builds       a tree that can't be built fails, and one that takes machines down pauses the gate
    loss_rate         how many losses the pool has anyway
    outside_losses    whether machines go down without that tree too
    ci_losses         the same questions for a team's own CI, which names no machines
"""
