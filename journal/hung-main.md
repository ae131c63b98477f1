# How long a hung build of main may take

## The problem

A build of main that times out may have met an outage, or the suite may have grown slower. For the second case its limit grew fourfold with each failure, from four times a change's.
In a pool with no room for [a fresh test beside it](bugs/new-hung-controls-outlast-outage.md), a call that an outage left hanging then held the queue, and any fix of main, for 16 or 64 limits after the outage.

## The rule

After each long limit at which main hangs come as many rounds at the usual limit: 4, then four of 1, then 16, then sixteen of 1, and so on (`controls.patience_of_main`).

| Option | Outcome, by reasoning |
| --- | --- |
| Cancel a hung test and start another | A cancelled build is no failure, so main would never turn red, and the queue would stand still with no pause. |
| One short try between two long ones | Nearly all the time still goes to long ones, so nearly every outage ends in one. |
| As much time in short tries as in long ones | Chosen. At least half of all outages end in a short try, and a fix of main gets workers after each. |

## What it costs, and what is left

In the story of a pool of one build, the change now merges within one limit and four runs of the outage's end. It waited for a limit of 16 before.
A suite that has grown over four times as slow passes later, after a few rounds of short tries, and main is shown as red meanwhile.
An outage that ends during a long try still waits for it. That is four limits at first, and later no longer than the outage itself has lasted. A job's fixed limit, two hours by default, bounds them all.
