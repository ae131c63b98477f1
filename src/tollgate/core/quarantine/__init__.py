"""Tests whose failures an admin has told jobs to excuse. See journal/quarantine.md."""
