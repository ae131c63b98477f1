"""Bounds that let whatever is stored fit in any record or row."""

MOST_KEYS = 1000
# Each fence lists them.
MOST_FORCED_OFF = 300
MOST_PAUSES = 50
