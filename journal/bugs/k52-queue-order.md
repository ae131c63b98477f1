# Queue order in corners: no bug is left

From the project's own notes. The order that is promised is that of acknowledgement. This was argued, and not run.

- A large commit is acknowledged only once it has been fetched, so those that pass it were acknowledged first.
- Approvals on a forge are acknowledged when the gate queues them. The forge promises no order of webhooks.
- Pins were renumbered when a store with changes of its own took over a branch. Such a take-over is now refused.
