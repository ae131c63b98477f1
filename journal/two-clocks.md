# The order of two ends, across a failover

## The problem

The last control of a proof must end after the deciding failure. A result may be reported late, so the gate added the control's run time to the time at which it was planned, and compared that with the time of the failure.
It refused that only if the latest election lay between the two. After one more failover it [compared two leaders' clocks](bugs/new-last-control-ends-too-early.md).

## The options

| Option | Outcome |
| --- | --- |
| The last control must begin after the failure | True with no clock. In an outside study the median wait of two `field` days rose from 108 to 147 minutes, and from 85 to 126. |
| Trust the times only within one term | True, and free without failovers. But with a failover every few seconds no control ever lies within one term, and all 12 cases of `test_no_failover_restarts_a_ladder_or_puts_its_verdict_off` fail. |
| Bound both ends by the workers' run times | On paper only. The control is planned before the deciding build starts, and nothing bounds that gap across a failover. |
| Within one term by the times, and across terms by a message | Chosen. |

## The rule

Each build records the epochs in which it was planned and ended, and times are compared only if those agree.
A new leader also sends `Greet` with its epoch to each control that it adopts. A worker notes it only while the job still runs, and the result carries it.
An election follows every record of earlier terms. So a job that was greeted by a later leader than the one that stored the failure ended after that failure, whatever any clock says.

## What it costs

One message and one report for each shard of a running control, at each failover. A single failover between the control's planning and the failure costs one more control, as it did before. Without a failover nothing changes.
The 12 cases pass unchanged, with verdicts as early as with no failover. A build from before format 7 has no epochs, so a proof that spans the upgrade may take one more control. The referee and the audit check the same rule.
