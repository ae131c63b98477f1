"""Bounds that let whatever is stored fit in any record or row."""

MOST_KEYS = 1000
# Each fence lists them.
MOST_FORCED_OFF = 300
# A rewritten history loses every merge.
MOST_OFF_MAIN = 5000
MOST_PAUSES = 50
# Each fence lists these too, and each shard is sent their names.
MOST_QUARANTINED = 500
# Steps and rejections together.
MAX_PARTS_PER_PUSH = 500
