# One protocol, and one outcome

**Problem.** Up to 0.6.0, releases could share a pool. Workers reported the fields that they understood, and the leader added shell commands for what an old one lacked. That could not be made complete. A script could read a variable that the job's command did not name, skip its tests, and pass.

**Decision.** Each link names one protocol number, and both sides refuse any other. The negotiation of fields, the added commands, the link for single workers and a job's restart in place are gone. Labels stay. The price is that an upgrade loses the running builds, and none starts until the leader, a cell and enough workers are upgraded.

## Who says what

Real programs of 0.4.0, 0.5.0 and 0.6.0 were run against this release, on one machine.

| Pair | Logs | `status` |
| --- | --- | --- |
| Old worker, new cell | Both name the machine to upgrade | Names it |
| New worker, cell of 0.5.0 or 0.6.0 | The worker says to upgrade the cell | Names the cell |
| New leader, cell of 0.5.0 or 0.6.0 | The leader names the cell | Names it |
| Leader of 0.6.0, new cell | The cell names the coordinator | Even the old leader's says to upgrade it |

The first plan was to refuse with status 426 everywhere. But an old worker logs only "Invalid response status" for that. It does log a text frame that comes in place of its welcome, so a cell accepts the link and sends the refusal as text. An old leader would take that for a connection and dial again four times a second, so it gets the 426, and reads the reason from the cell's health.

Coordinators refuse each other's trials, so a leader never makes way for a peer that could not lead, and `status` names such a standby. Two things still pass between releases on purpose. Forwarded requests are the public API, and refusing them would stop approvals during the upgrade. And a peer's sighting of the record is evidence against a stale store, which would be lost.

## One outcome

A shard's end was five fields of a report and three calls to the core. The worker, the pool and the core each worked the blame out again. Now the worker makes one of `Passed`, `Failed`, `TimedOut` or `Lost(fault, why, needs)`, and `Gate.shard_reported` alone says what it means. Stored records did not change. Runners still return a `Verdict` or raise a fault, since that is the interface for other packages' runners.
