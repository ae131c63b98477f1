# Killing a job, whatever happens to its worker

## The problem

A job must not outlive its build or its worker, even when the worker gets SIGKILL or SIGSTOP and so runs no code.
Test suites start daemons that leave their process group.

## Options

Only the last was built. The others were ruled out by what they can't do.

| option | why not |
| --- | --- |
| Kill the process group | Misses anything that called `setsid`, and needs a live worker. |
| `PR_SET_PDEATHSIG` | Reaches only the shell, and does nothing for a frozen worker. |
| A cgroup or a PID namespace | Needs privileges or delegation that many CI machines and containers lack. |
| A keeper process | Chosen. It costs one bare Python interpreter for each running shard. |

The keeper is a subreaper, so orphans become its children. It kills them all when a pipe from the worker closes,
or stays silent for a lease. Its exit status tells a failed job from an interrupted one, so a job that was cut short
is lost and never failed.

If the keeper itself is killed, the worker finds the job's processes by a variable in their environment. If both
are killed, that search happens before the worker's next checkout, and the job runs on until then. A process that
also clears its environment escapes it.
