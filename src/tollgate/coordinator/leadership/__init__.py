"""Elects a leader, and joins the parts that run for its term."""
