"""Several gates behind one coordinator's address, each in a process of its own."""
