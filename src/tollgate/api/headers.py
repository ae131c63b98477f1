"""How a client dates a request, with no clock, and learns that it should keep waiting."""

# An event that the sender of a request knew of, and the status if that is too old to act on.
SEEN_HEADER = "Tollgate-Seen"
# A field of a 503. The order is in force, and its confirmation only waits for a push that is under way.
BEHIND_A_PUSH = "behind_a_push"
