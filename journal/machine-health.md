# Telling a bad machine from a bad day

## The problem

A machine that fails everything frees its workers quickly, so it attracts ever more builds. But a red main or a
broken change also fails builds in a row on one machine, and a machine that dies once takes several builds with it.
A rule such as "five failures in a row" would empty the pool in the first case, and was not built.

## The first rule, at 693b42d

Each machine had a CUSUM of "spoils 90% of its builds" against "fails as often as the other machines do now". It is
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

## What that left undone

Scores and quarantines are in the leader's memory. After a failover a bad machine costs a few builds again. A
machine that spoils under about 40% of its builds is rarely caught.

## A red main made every machine doubtful

Retries stay off machines with three failures in a row. On 250 real machines, a red main gave nearly all of them such a streak.
Under `squash` every other build is a second try, and the queue is served in order, so 350 builds waited while 25 ran. It took
150 s, over four runs, for passes to clear the machines one by one. The quarantine had been designed against exactly this, and the
simpler rule beside it had not. Now streaks on more than a quarter of the machines are forgotten.

## The CUSUM was too slow beside scouts

Scouts fail often, so one more failure surprised it little, and passes of builds that had started before a machine went sour cancelled its strikes.
On `real-sick` (seed 1, 693b42d's policy, 300 machines, three of them sour for two hours) the sour machines took 36 builds, and one was never caught.

The rule is now a run of like failures: the same age within a factor of two, and all with a test's name or all without. A build that outlives
that age ends the run. Each failure is weighed by the rate of such failures among builds that started elsewhere at about its time. It counts in full only
if a build that holds all its changes did well elsewhere. Builds that share an untried change count once, so one broken change can't convict a machine.
On the same day the sour machines took 19 builds, 5 of them trials, and all three were caught. With a draft of the new policy they took 17 to 21 on seeds 1 to 3.

A canary was considered and not built: a shard of a tree that has passed, run on the suspect machine. It would be decisive, but it is a build that
the record, the logs and the audit would all have to learn about. A returning machine gets one scout instead.

Two versions were wrong:

- The first took one rate, that of the latest builds, for the whole run, and accepted failures of any shorter age. On `field-storm` (seed 1) it put together
  seven unrelated failures from over two hours, and took out a healthy machine. It had also treated a failed change that was archived as if it had merged.
- Treating every archived change as unmerged cured that, and left most sour machines in service, since old builds then always held a change that no later one did.
  The gate now remembers which changes it dropped.

## Slow machines

The same test is used, with "overdue" for "failed". At 1.5 times the median pass and four builds in a row, it found none of 18 slow machines. A machine
of ten workers sees one or two builds last that long in two hours, since a later pass carries the change and its build is cancelled. A build whose shards are all
overdue now counts twice, and overdue is 1.1 times the median. That finds 10 of 17 on seeds 1 to 3 with the draft policy, and late: they had taken most of their builds by then.
With 693b42d's policy it finds none of the six on seed 1.
A slow machine is only avoided, and not taken out, because a machine that is steadily a fifth slower than the rest is found too.
