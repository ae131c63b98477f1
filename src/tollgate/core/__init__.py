"""The pure state machine: no I/O, no clock, no randomness. Start with `gate.py`."""
