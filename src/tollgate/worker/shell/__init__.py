"""Runs a shell command as a job, and reads failed tests from its output."""
