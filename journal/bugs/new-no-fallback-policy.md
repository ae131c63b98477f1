# A policy that raised or stopped held the queue for ever

**Found by** a model-run review of the design.

**How it showed.** With an error put into `Blame.weigh`, no build started and no change ended. A policy that proposed nothing did the same.

**Cause.** A policy that raised was only made anew, from the same state, and nothing watched whether it made progress.

**Fix.** `classic` takes over until the first change has left that place (`core/fallback.py`). It does so after three errors, or once that change has been first for 8 runs and the time that the pool needs for 30 builds. A run counts as at least 30 seconds, and as at least the change's own longest build, so that the proof of a hang is left alone. A pause or a red main is no reason. The wait is looked at in each step of the gate, and has no timer of its own.

**Test.** `tests/stories/test_fallback.py`.

**Cost.** `classic` carries nothing, so meanwhile a change that passes only with the next one is failed. A policy that stays idle costs that wait again for each first change.
