"""Reads what earlier releases stored, in the store and on the origin."""
