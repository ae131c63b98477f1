"""How do the changes at the front of the queue end?

All that decides a landing is in `rules`: `landing_parts` says what one push may end, and `has_late_pass` is
asked again just before the push. The leader adds only what other servers must confirm (`Lander._may_push`).

    landings          turns a policy's proposal into one push, and the push's outcome into records
    endings           what is written on a change when it ends, in the state and for the origin
    tally             how many passes a tree needs once it has failed
    debts             what the origin keeps of those failures, for a restore
    urgency           which changes may land during an admin's pause
    refusals          fails a change that the git host will not take
"""
