"""The coordinator's side of git: a mirror of the origin, speculative merges, and fenced pushes.

Each folder builds on the one before: `mirror/` fetches, `merge/` merges, and `origin/` pushes. They rest on
the loose modules, some of which workers use too:

- `command` runs git, `reader` reads objects and checks their hashes, and `objects` parses and writes them.
- `trees` compares trees. `touched` says which jobs a difference calls for, and `every_file` makes a base
  against which every file differs.
- `commits` has the form of the gate's own commits, and `signing` signs them.
"""
