"""Classes cap how many changes of one kind are queued at once. See journal/classes.md."""
