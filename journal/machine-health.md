# Telling a bad machine from a bad day

## The problem

A machine that fails everything frees its workers quickly, so it attracts ever more builds. But a red main or a
broken change also fails builds in a row on one machine, and a machine that dies once takes several builds with it.
A rule such as "five failures in a row" would empty the pool in the first case, and was not built.

## The rule

Each machine has a CUSUM of "spoils 90% of its builds" against "fails as often as the other machines do now". It is
quarantined at 12, which in theory a normal machine reaches less than once in 160,000 builds. Two guards cover
failures that are not independent: a build counts once, and a second strike needs a pass somewhere since the first.

The evidence is `tests/pool/test_scheduler.py`: 8 machines, with one seed for each case. A machine that always
fails is out within 8 of its builds, while the others fail 5%. Rates of 5%, 30%, 70% and 100% on all machines
quarantine nothing in 2,800 builds. The constants were not tuned on real failures.

## What went wrong

The first version took the others' rate from their last 100 builds. When the rate jumped from 0 to 70% everywhere,
it quarantined a healthy machine 42 builds later, because the mean lagged. It now uses the higher of the last 100
and the last 10.

Quarantine alone is too slow to protect a change. In a full pool the bad machine is the only free one, so a failed
build's retry lands there too. A retry therefore shuns any machine that spoiled its last three builds, and waits.

## Left undone

Scores and quarantines are in the leader's memory. After a failover a bad machine costs a few builds again. A
machine that spoils under about 40% of its builds is rarely caught.

## A red main made every machine doubtful

Retries stay off machines with three failures in a row. On 250 real machines, a red main gave nearly all of them such a streak.
Under `squash` every other build is a second try, and the queue is served in order, so 350 builds waited while 25 ran. It took
150 s, over four runs, for passes to clear the machines one by one. The quarantine had been designed against exactly this, and the
simpler rule beside it had not. Now streaks on more than a quarter of the machines are forgotten.
