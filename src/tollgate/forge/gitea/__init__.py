"""Gitea 1.25 as a forge."""
