"""How a client dates a request, with no clock."""

# An event that the sender of a request knew of, and the status if that is too old to act on.
SEEN_HEADER, UNDATED = "Tollgate-Seen", 428
