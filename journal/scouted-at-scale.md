# `scouted` with thousands queued

The problem: `tenfold` passed in the simulator and fell behind on a real cluster, with 3,167 of 10,520 changes ended by
minute 190. After a failover there, the new leader cancelled 23,000 chain builds. Planning also held the loop for up to 812 ms.
The simulator was given the delays that it lacked: pushes, reads of main, rests between steps, and two merge lanes.
Figures are from it, in the workload's time. At `--speed 10`, 10 s here is one real second.

## Why it fell behind

No landing passes a change that has not ended, and a change fails only on a fresh read of main. So each failing change costs
a push, then a read, one after the other. `tenfold` has about 125 an hour, which leaves 29 s for each round.

| a push, a read | ended by minute 190, seed 1 |
| --- | --- |
| 15 s, 5 s | 7,041, as with no delay |
| 30 s, 10 s | 5,242 |
| 45 s, 15 s | 3,560 |

The real run's acknowledgements, which are one or two pushes, took 31 s at p50. And when it ran, the lander followed each such read
with a push of its own to delete the failed change's pin, before the next landing. That is about the last row. It also explains
why the gate was behind while builds started promptly. The run's records were not kept, so this is a fit and not a proof.

My first guess was merges. Slow merges do hurt: scouts then go without company, and pairs are left for the chain to find, one
after another. But that shows as builds that wait, which the real run did not have at first.

The step that fails the head now also begins the next landing. Counting a successful push as the read would save more, but the
promise says that main is read for the verdict, so it was not done.
