# A change that kills its worker was retried for ever

**How it showed.** On seed 194 of the storm, the builds of the first change took their machine down hundreds of times, and the gate never paused.

**Cause.** A tree that has passed is not taken to be deadly. A pass with a narrower diff may have skipped the deadly test, so it does not count. That was checked only for the candidate's own builds, and not for the same tree as another candidate.

**Fix.** Every pass is checked (`core/verdicts/lost_builds.py`). The seed is a test in `tests/simulation/test_simulation.py`.
