# Workers of several releases in one pool

**Superseded** by [one-protocol](one-protocol.md). Since 0.7.0, nodes refuse a peer of another protocol.

## The problem

Up to 0.4.0 nothing was negotiated. An outside review found that one new key of a job made a worker reject its whole batch of orders, and that a cell dropped any new field of a report.
Reading the code showed a third case, which is worse because it is silent: a worker ignored new fields of its ticket, and ran the job without them.

## The options

| Option | Verdict |
| --- | --- |
| One version number, and a floor for it | Every upgrade would stop the old workers, even where no job uses anything new. |
| A list of named features, kept by hand | Whoever adds a field must remember the list, and forgetting it is silent. |
| Ignore unknown fields everywhere | A worker that ignores `secrets` prints them. |
| **Words that are read off the order's type** | Chosen. A worker reports every field and `Literal` choice of its `Start`. An order needs each one that it does not leave at its default. |

A report that has no such words stands for 0.4.0, whose own are listed once in `protocol/abilities.py`. They travel in each report and not in a handshake, since a report is a worker's whole state,
and so a new leader or another cell needs nothing more. A cell passes each report on as it came, and a node skips a message that it can't read and goes on with the batch.

Three things need less than the rule says, and each is listed with its reason. Some keys of a job concern only the leader, and are not sent. A request for named tests only saves time.
And the true base matters only to a checkout with history, or to a command that names `$TOLLGATE_TRUE_BASE`. A script inside the repository that reads that variable can't be seen.

A worker that lacks what the configuration makes every build need is not counted as live, so the usual pause for too few workers applies, and `status` names its machine.
If only some builds need more, they wait for able workers, and others go past them. [Labels](labels.md) use the same matching.

## The check

`python -m tests.upgrade.rolling` upgraded a running gate of 0.4.0 a process at a time, with a change approved every 1.5 s. All 58 verdicts were right, with a new leader over old workers and over a mixed pool, and the roll-back worked.
So were all 50 with `--order reverse`. A first run had proved nothing: `PYTHONPATH` was set, so the old program ran the new code.

## What it costs

Each report is about 150 bytes longer. A cell keeps a second route for the workers of 0.4.0. A new worker can't use an old cell, which has no route for [a machine's link](machine-link.md), and says so in its log.
Cells have always come first in an upgrade, so a second client was not worth keeping.
