"""Tells other systems of endings and pauses. See journal/webhooks.md.

`news` picks the records that are worth telling, and `feed` stores them until each receiver has taken them.
`sender` posts them, as JSON or in the words of `slack`.
"""
