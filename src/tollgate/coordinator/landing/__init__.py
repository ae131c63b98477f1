"""Everything that writes to the origin: landings, pins, and taking the branch over."""
