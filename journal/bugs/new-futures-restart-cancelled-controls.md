# A future restarted the controls that had just been cancelled

## What happened

The policy builds other futures of a late doubt, each with its suspects' proofs. Another stage cancels whatever holds all the likely culprits of a hunt. A future could be in both sets. A short queue is planned at every event, and a cancellation is one, so the two stages undid each other without end. A simulated day of a shared pool made over 4,000 builds at one instant.

## The fix

A future did not replace its cancelled chain builds, and it now treats its controls alike. The line itself still starts them if it comes that way.

## Checks

Seed 5 of `tests/simulation/test_shared_pool.py` never ended before.
