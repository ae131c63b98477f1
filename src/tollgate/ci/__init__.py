"""Runs builds on the CI that a team already has. Start with `executor.py`."""
