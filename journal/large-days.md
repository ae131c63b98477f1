# Waits and worker time at 1,000 and 4,000 approvals an hour

## Problem

With free proofs, `agents` and `target` were within a few minutes of their floors. The short rule, started with no spares, gave `agents` a p99 of 245 minutes against a floor of 88.
About 100 suspects are in line at once, and the queue waits for the slowest of them.
