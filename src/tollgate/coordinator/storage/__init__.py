"""Stores the core's records before anything acts on them, and keeps snapshots and the archive."""
