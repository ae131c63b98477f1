"""Bounds on one change, so that it fits in any record or row."""

MOST_KEYS = 1000
