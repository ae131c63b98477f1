"""What every process needs, whatever its role. Each module can be read by itself.

- Processes: `process` runs a role, `sidecar` moves work to another core, and `start_slots` limits how many
  gates start at once.
- The event loop: `tasks` runs work side by side, `turns` shares the loop fairly, and `idleness` lets it rest.
- The network: `net` listens and connects, `tokens` says who may call, and `logins` and `git_auth` hand git
  its passwords.
- Files: `folders` keeps other accounts out, `private_paths` lists what jobs must not see, `disk_watch`
  notices a full disk, and `descriptors` has two special kinds of file.
"""
