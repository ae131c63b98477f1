"""A worker runs one shard at a time, and keeps its result until the leader has acknowledged it.

To follow a shard, read these in order:

- `main` starts a machine's processes, and `link/` connects them to a cell.
- `node` is one worker. It obeys the leader's commands, and reports what it holds.
- `shard` takes one shard from its command to its outcome. `watchdog` times it, and `logs` sends its output.
- `cache/` fetches the tree, and `checkout/` writes and verifies it, in the folders that `gate_folders` keeps.
- `runner` is the interface behind which a job runs, and `shell/` is the runner of shell commands.
- `sandbox/` plans the job's isolation, with what `secrets/` finds. `reaper/` starts the job, and ends it.
"""
