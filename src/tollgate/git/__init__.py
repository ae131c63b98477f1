"""The coordinator's side of git: a mirror of the origin, speculative merges, and fenced pushes."""
