"""Writes a build's tree to a clean checkout, and verifies it."""
