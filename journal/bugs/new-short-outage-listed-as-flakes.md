# A short outage was listed as proven flakes

**Found by** an independent, model-run tester of the core.

**How it showed.** A database was down for one to three runs, and main was never called red. `tollgate flakes` then listed the tests that it had struck as proven.

**Cause.** The listing left out only what `core/outages.py` had excused, which takes six like failures in a row. Below that, any tree that failed a test and then passed it was proof.

**Fix.** The listing judges for itself (`coordinator/history/outages.py`). Two failures of a test belong together if no pass that surely ran it began in between. A test is listed only if it has failed in a build that belongs to no such group.
A pass surely ran the test if it is of the same tree and diff, is a control of that change, or landed it. More than five other passes do as well: without that, two simulated busy queues lost a flaky test each from the list. Failed controls and excused builds count towards a group.

**Failed attempts.** One left out each failure that a build of main alone had shared, with no pass in between. Changes to the docs passed all through the outage, so it changed nothing.
Lowering the core's six would hide truly flaky tests from the proof, which would then ask for too few failures.

**What no fix removes.** An outage that fails a test in one build leaves the very record of a flake. And a test that fails three times in a row may well fail half the time from now on, so the proof still asks for
[more runs](009-unsteady-test.md) of a test that a short outage has struck. That is the safe side.

**What was fixed on the way.** A pass under other job definitions, or with a narrower diff on the same base, counted as proof of a flake. It no longer does (`test_a_pass_under_other_jobs_proves_no_flake`).

**Tests.** `test_short_outages_are_no_flakes` and its neighbours in `tests/coordinator/test_flakes.py`. The tester's script holds on a running gate, with a selective job and a full one, and under each policy. Of 90 simulated days with one outage, only the three on which it struck a single build list a flake.

**Cost.** A flaky test whose only failures so far came in a row is listed from its next lone failure. The index of the history is built again once. The listing takes a second query.
