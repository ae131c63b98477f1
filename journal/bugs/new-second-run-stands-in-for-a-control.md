# A control's second run stood in for its tests

**Found by** an independent, model-run reader of changed tests, with a live trial whose job declared no kind. It came with [the second run](../second-run.md), and was never released.

**How it showed.** The trial reported a verdict "without the four steps". The last control's tests had passed 0.16 s before the deciding build's failed. Its worker's log has the control end 3.2 s later, after its second run, which tested nothing. The verdict was right, but an outage that began in between would have failed a good change.

**Cause.** A proof takes a control's end and length for those of its tests. With a second run, both included a run that may select none of them.

**Fix.** A control runs once. It lands nothing, and its first run shows every file, so that run has the suspect's tests. A rule about the diff of the changes ahead is judged by their own builds. The ticket says that a build is a control, since its kind does not: an uncached rebuild of a failed tree is also told `main`, and must run twice.

The other option was to report only the first run's length. It leaves the proof's other test of order, across a change of leader, wrong, and keeps the cost.

**Test.** `test_a_control_runs_once_so_that_it_ends_with_its_tests`.

**Cost.** None. Such a control is spared a checkout and a run.

**The live trials.** All five had been given `sees_every_file`, after one overran. With this fix they ran twice without it, on a machine that was badly overloaded. Four passed both times, and have their own configuration back. The one whose job selects by its diff ended in time once, after 197 s. In the other run three verdicts were still pending at its limit of 200 s, and none was wrong. That trial keeps the declaration, so no fault test runs a selective job that declares no kind. The overrun depends on the machine's load, so no strict expected failure shows it.
