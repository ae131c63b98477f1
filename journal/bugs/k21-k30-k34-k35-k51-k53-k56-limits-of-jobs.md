# Known limits of jobs that were tried again, and stay

**Found by** the project's own notes. Each was tried on a running gate.

| limit | what was seen | why it stays |
| --- | --- | --- |
| K21: isolation changes what a job does | As root and as an ordinary account, `sed -i ~/.bashrc` now works. `sed -i ~/.netrc`, `rm -r ~/.ssh`, a hard link from `/usr`, `mknod` and `bwrap --ro-bind / /` fail, and `HEAD` is detached. | Hidden files are mounts, and the rest is what isolation takes away. Each fails loudly, and the manual names most. |
| K30: test names can be missing | A JUnit report with two roots, or with text before it, names no test. Those changes failed all the same. | Names are hints and decide nothing, and neither file is XML. |
| K34: secrets stay in logs | A login in a URL was masked. The job's own secret, and a three-letter password outside a URL, were not. | No job inherits a gate's secret, and its own are unknown to the worker. |
| K35: the bundled git server has no accounts | A job's push got 403. One from outside the sandbox went through. | It is for trials, and listens on loopback. Accounts would be a new feature. |
| K51: a suite with a fixed port runs one at a time | Four shards of 3 s on one machine took 13 s. | That is the price of [turns](../fixed-ports.md). The wait has a bound. |
| K53: the times for a failing server are overrun | Cases with a host that trickles, or has no web server, ended within 622 and 650 s, set-up included, against ten minutes. | The times are the least that a change is given, and running over blames nobody. |
| K56: a container outlives its cancelled build | With Docker 20.10, a plain `docker run` still ran 45 s after a withdrawal. With the manual's recipe, good and broken changes got their verdicts, and the container was gone 0.1 s after a withdrawal, 0.3 s after the worker was killed, and 10 s after it froze. | It belongs to the engine, which the worker knows nothing of. |
| K56: one run reported leaked workers | None was busy after three runs of 100 changes, each with failures and a failover, on 8 workers. | It did not recur. A pool of thousands was not tried. |

**Test.** `tests/worker/test_like_a_shell.py` has what must work as in a shell.

**Cost.** None, since nothing changed.
