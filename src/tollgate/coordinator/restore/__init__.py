"""For a store that lacks records: after a restore, a take-over from another gate, or an upgrade."""
