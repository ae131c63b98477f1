"""Plays a workload on a real cluster, through the API."""
