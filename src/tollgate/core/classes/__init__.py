"""Whose turn is it to be queued? A class caps how many changes of one kind are. See journal/classes.md.

Read in this order:

    membership        which class an approval belongs to
    turns             who gets a place that comes free
    held_since        dates a request that had to wait
"""
