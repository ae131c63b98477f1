# Aiming the whole at its split-off part withdrew the part

Found by an independent, model-run tester of the forges.

**How it showed.** The part was queued. The whole was then retargeted to the part's branch, and the part was withdrawn as built on it.

**Cause.** The gate asked the forge's list of commits whether the whole still held the part. That list leaves out what the target has.

**Fix.** For a pull request with another target, git answers, unless it is merged. The first version asked only about an open one, and a tester of the fix showed that closing the whole then withdrew the part.

**Test.** `test_a_queued_part_stays_when_the_whole_is_aimed_at_it` in `tests/forge/test_stacks.py`.

**Cost.** A fetch of the whole's head, in that case only.
