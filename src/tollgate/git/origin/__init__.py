"""What the gate writes to the origin: main, the fence, pins and endings.

Start with `origin`, and then `fenced_refs`, which explains why an old leader's push can't succeed.

- `push` makes one atomic push, and `replicas` decides whether to believe what a fetch shows.
- `landing_commits` and `squash` write the commits for main, and `landings` finds them there again.
- `fence`, `pins` and `endings` are what a restore reads. `failed_commits` keeps commits that may be built
  again, and `archive_ref` keeps the store's old rows.
- `host_check` tries the host's rules without moving a branch, and `dry_run` is an origin that lands nothing.
"""
