"""Merges as `git merge` would, and explains conflicts."""
