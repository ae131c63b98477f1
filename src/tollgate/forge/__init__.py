"""Turns reviews on a code forge into approvals, and shows the gate's progress on pull requests."""
