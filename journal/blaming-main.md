# A verdict needs a control

**Superseded** by [controls](controls.md) and [one-rule](one-rule.md). A verdict still needs a passing build without the change, but no longer just any.

## Problem

When main is red, nobody may be blamed. A bad push from outside is the easy case, since the gate sees main move. The
hard one is a field report: a service that the tests use goes down, every build fails, and main has not changed.

## Options

1. **Trusting.** Blame if main's tree has passed, which every landing shows.
2. **Test bare main before each verdict.** A whole run more for each failure. Not built.
3. **Control.** Blame only if some build passed that started no earlier than the failed one, and ended after it. In a busy
   queue the next chain build is that pass, for free. Only if none is coming does the gate build bare main.

`python -m experiments.main_control`, five seeds. `outage` is `quiet` with every build failing for two hours.

| policy | workload | p99 min, median (worst): trusting | control | runs per change: trusting | control | wrongly failed: trusting | control |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `classic` | `quiet` | 68 (180) | 76 (134) | 1.08 | 1.17 | 2.66% | 2.66% |
| `classic` | `outage` | 184 (246) | 192 (279) | 1.24 | 1.71 | **7.59%** | **3.00%** |
| `scouted` | `quiet` | 63 (67) | 66 (76) | 1.17 | 1.19 | 0 | 0 |
| `scouted` | `midday` | 69 (74) | 70 (77) | 2.30 | 2.32 | 0 | 0 |
| `scouted` | `outage` | 156 (160) | 189 (198) | 2.04 | 2.38 | 0 | 0 |

We chose the control. It costs about 3 minutes of p99 in a quiet queue and next to nothing in a busy one.

The surprise was that `scouted` failed nobody in the outage even when trusting. So with the default policy the control bought
nothing here, and cost 33 minutes. It stays, because the rule must hold whatever a policy believes, and because it is what makes
the gate say "main itself fails" instead of retrying in silence.

## Wrong guesses

- The first rule compared only starts. An outage that began in the middle of a run failed the head of the queue under every policy:
  the control had started later and finished earlier. A story test found it. The control must now also end after the failure.
- One failure of bare main, followed by a pass, excuses every failure before that pass. In simulation that costs two runs
  when it was only a flake, and we considered excusing only after two. We kept it: a short outage looks the same, and
  a good change is never traded for a shorter wait.
