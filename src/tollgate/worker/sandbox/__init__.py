"""Hides the gate's secrets and other checkouts from a job."""
