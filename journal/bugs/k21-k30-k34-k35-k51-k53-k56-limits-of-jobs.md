# Known limits of jobs that were weighed again, and stay

All are from the project's own notes. They were judged by reading, and none was run again.

| limit | outcome |
| --- | --- |
| K21: isolation changes what a job does | Partly fixed. Start-up files such as `~/.bashrc` can now be edited with `sed -i` and deleted, and a test shows it. Hidden files are still mounts. Devices, raw sockets, hard links across mounts and process ids of other jobs are what isolation takes away. |
| K30: test names can be wrong or missing | Names are hints and decide nothing. A `failure_pattern` still skips a line that takes it too long, and the log says so. Without that bound, one line could stop a worker. |
| K34: secrets stay in logs | No job now inherits a gate's secret. A job's own secret is unknown to the worker, and no mask covers every encoding. |
| K35: the bundled git server has no accounts | It is for trials, listens on loopback, and refuses jobs' pushes. Accounts would be a new feature. |
| K51: a suite with a fixed port runs one at a time | That is the price of [turns](../fixed-ports.md). The wait now has a bound. |
| K53: the times for a failing server are overrun | The manual says that a silent server adds `repo.timeout_seconds`. The times are the least that a change is given, and running over blames nobody. |
| K56: a container outlives its cancelled build | It belongs to the engine, which the worker knows nothing of. The manual has a recipe. |
