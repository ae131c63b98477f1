"""All that a client or a forge can ask of the leader: approvals, other commands, and queries."""
