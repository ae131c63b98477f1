"""The leader's side of the pool, and the messages that leader, cells and workers exchange."""
