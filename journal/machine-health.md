# Telling a bad machine from a bad day

## The problem

A machine that fails everything frees its workers quickly, so it attracts ever more builds. But a red main or a
broken change also fails builds in a row on one machine, and a machine that dies once takes several builds with it.
A rule such as "five failures in a row" would empty the pool in the first case, and was not built.

## The first rule, at 693b42d

Each machine had a CUSUM of "spoils 90% of its builds" against "fails as often as the other machines do now". It is
quarantined at 12, which in theory a normal machine reaches less than once in 160,000 builds. Two guards cover
failures that are not independent: a build counts once, and a second strike needs a pass somewhere since the first.

The evidence is `tests/pool/test_health.py`: 8 machines, with one seed for each case. A machine that always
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

## One change, or an outage, could convict a machine

An independent run took a healthy machine out for builds that were lost on one change's missing submodule. A machine that fails at once is free at
once, so such failures pile up on it. I wrote that pattern down for each cause I could think of, in `tests/pool/test_diagnosis.py`. The rule
of 332c2bb convicted the healthy machine in 12 of those 14 cases. The run itself was not repeated, so which of these it met is not known.

| cause | why the rule was fooled |
| --- | --- |
| A change fails later on the other machines, whose caches are cold | Those builds outlived the failure, and so vouched for the change. |
| Two changes fail together | Each had passed alone, so the blame fell on each build's other, untried changes. |
| A change is flaky | One pass cleared it for good. |
| An outage, under a job that selects its tests | One pass that needed no service showed that the trouble was not everywhere. |
| A server is down, and only one machine lacks what it serves | Every error counted against the machine. |

Two simple cures were rejected on paper. If only passes may vouch, a failing machine keeps its builds for a whole run, 35 minutes. If a failed build's own changes
must do well elsewhere, no machine is ever caught under `classic`, which drops a change at its first failure.

Instead, the machine must now stand out against each rival explanation. A rival names a set of builds that may fail anywhere: those that started since the streak
began, or those that hold one change. Within that set, Laplace's rule gives the chance of the streak from the other machines' results alone, and it has to be
under 1 in 3,000. With builds that merely outlived the failure as evidence, that is enough to avoid the machine. Taking it out of service needs passes.
A machine that blames a server is only ever avoided.

`real-sick`, with three machines failing for two hours, of 300. Each cell has seeds 1, 2 and 3.

| rule | builds that the failing machines took | minutes until each was named | taken out, of 3 | healthy machines named |
| --- | --- | --- | --- | --- |
| 332c2bb | 20, 20, 23 | 12 51 54; 36 69 71; 50 84 93 | 3, 3, 3 | 0 |
| Rivals, first version | 20, 25, 24 | 12 51 54; 70 100 100; 64 84 94 | 2, 2, 2 | 0 |
| Rivals | 20, 20, 23 | 12 51 54; 36 84 84; 50 84 93 | 3, 1, 3 | 0 |

The first version priced the failures outside a rival's set at the rate of untried changes, 10%. Any one new change then explained a streak of four.
They are now priced at the rate seen elsewhere. The price of the rule is that a machine goes out of service up to an hour later, or stays merely avoided.

On a running gate of four machines, one whose job always failed was out after 7 builds, and all 80 changes merged. With a missing submodule
in the middle of 80 changes, no machine was named.

Two limits remain. A trial is one build, so a repaired machine whose trial holds a broken change, and fails as the machine used to, rests again.
And a change that fails much sooner on one machine than on the others can get that machine avoided for ten minutes.

## One place for a machine's health

Health was kept in four tables, and none of them lost a machine when the roster did. A scrapped machine stayed first in line for a trial, so no other
ever got one. It also kept its share of the quarter that may be out. A failing machine that could not be spared was avoided, but was in no table that
operators see. All of it is now one `MachineStatus` on the roster's machine.

Dropping the status with the machine's last worker would be simplest. But a machine that crashes under each build would then return clean every time.
So a machine without workers is kept for an hour, and counts for nothing meanwhile.

A machine that is out of service does not come back early when the pool shrinks below `min_workers`. After a large outage it would be the only
machine left, and would fail good changes. A pause is the smaller harm.
