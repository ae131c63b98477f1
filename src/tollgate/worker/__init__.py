"""Worker nodes: each runs one shard at a time and keeps its result until it is acknowledged."""
