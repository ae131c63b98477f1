"""Checks the five promises from the record and from git. It shares no code with what it checks."""
