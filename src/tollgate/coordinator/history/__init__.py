"""Answers questions about all that has ended. Read in this order:

catalog          an index of ended changes and builds, in this coordinator's own SQLite file
indexer          keeps that up to date
service          the leader's answers, which come from `search`, `flakes` and `usage`
"""
