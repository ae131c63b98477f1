"""Tells receivers of endings and pauses. See journal/webhooks.md."""
