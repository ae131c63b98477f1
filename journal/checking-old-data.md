# Checking that 0.4.0's data means what it meant

**Partly superseded** by [format-7](format-7.md). The scenes that old releases wrote are still tested. The upgrade now begins every open proof again, so no ladder needs the dates.

## The problem

Format 5 changed how pauses are stored, how a verdict is proved, and which squashed children may land. The only data of format 4 in the tests came from
the first commit with that format, and held one pause and no suspect. Those tests also compared only the API's answers, which show little of the state.

## What checks it

- **A scene that the release itself wrote**, on SQLite with merges and on etcd with squashes (`tests/upgrade/make_mid_proof.py`). It has three kinds of pause, a queued stack, and two suspects
  whose deciding builds are running. One is broken, and the other fails only under the old gate, so half an old proof must not convict it. A snapshot holds all that.
- **The old release's own state** is kept with it. Today's code must reach the same value in every old field, from the snapshot and from the records alone.
- **Once, outside the suite:** 0.4.0's seeded simulation wrote 300 logs, with 190,514 records of 31 types, and its state at 2,116 points. Today's `apply` gave the same state at each.
  It needs the old release installed, so it is no test.

## Dating old failures

A ladder asks which record first told of a failure or a silence. An old snapshot knows that only for a named test.

| Option | Result |
| --- | --- |
| Leave the two fields at 0 | An unnamed failure or a hang from before the upgrade would be no lead for a ladder. Not tried. |
| Read the old records again | They may have been trimmed. Not tried. |
| The earliest named test, or else the latest record that it can have been | Too early in 38 cases at those points: a timeout names its test too, but is no such failure. |
| The same, leaving out tests that timed out | Never earlier than the replay, and set for exactly the same builds. Chosen. |

A date that is too late can cost a suspect one more run, since a control must come after it. One that is too early could let a control count that came first.

## What was removed

The roll-back to 0.1.0, with its script, and the cell's way of turning away workers of 0.3.0. Such a worker drops its link on a message that it can't read, and dials again.
That was read from its code, not run.
