# Pauses with a start and an end

## Problem

A freeze needed two cron jobs and an admin's token, by an outside study. Nothing else in the gate rests on a clock, and the audit checks from the order of the record that nothing lands during a pause.

## Options

| Option | Why not |
| --- | --- |
| Store the times, and compare them with the clock whenever the gate asks whether it may land | A new leader whose clock is behind would lift a freeze that had begun. The audit would need a clock too. |
| A timer in the coordinator that sends `pause` and `resume` | A landing could be decided between the start and the timer, above all just after a failover. |
| **The core writes `paused` and `resumed` at the top of the first step after each time** | Chosen. The audit, the referee and every rule about pauses are unchanged. |

Only the last was built. It costs two looks at lists that are nearly always empty in each step.

## What needed care

- **Restores.** The origin's copy of the admins' orders wins only if it is newer than the store's. A restored leader steps before it has caught up, so a freeze that ran out in that step would have made the old copy's orders the newer ones, and lost every later pause and promotion. So what the clock does is no order. The fence lists a freeze with its times, in the same form before and after its start.
- **A push that waits for its turn.** Under `pushes_per_minute` an intent can be a minute old. The leader calls it off when a planned pause begins. A push that has begun is left to finish.
- **Plain `resume` and `--all` leave planned pauses alone.** Otherwise the end of an incident would silently cancel next week's freeze.
- **Planned pauses have a limit of their own**, so that 50 weekends in the calendar can't refuse an incident's pause.
- **Expected times.** An independent, model-run tester found that they ignored freezes: a story's change was promised ten minutes just before a freeze of a day, and on a cluster `show` said only "after the pause" though its end was known. A time inside a freeze now moves to its end, and the late end of the range keeps the wait that was left. How often that range holds has not been measured. The clearing time gives no figure across a freeze, since its rates say nothing about one.
- **The simulation's check of stalls** demanded a stall that counts an ended pause, and now subtracts the paused rounds. The same tester ran both forms side by side on 182 schedules: each demanded a stall in the same 900 rounds.

## What it costs

The times go by the leader's time of day. At first they went by the term's steady clock, which [let a change land in a freeze](bugs/213-freeze-ignores-corrected-clock.md). A freeze holds back failures as well as landings, like any pause. Release 0.4.0 knows no times: after a rollback, the oldest pause in force stays until it is resumed, and plans are lost.
