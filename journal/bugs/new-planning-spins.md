# Planning went round without end

## What happened

Twice, one part of the gate started what another ended at once. The simulator's clock stood still, and a real leader would have written records as fast as it could.

- An independent, model-run tester drew a day on which another future started a suspect's deciding build, and the policy cancelled it as doomed. A queue of up to 32 changes is planned at every event, and the cancellation was one.
- In a test with 25% flakes, the head's tree had passed its tests, but needed a wider diff to land. A ladder ends at such a pass, and the head's may always open again.

## The fix

- A cancelled build no longer begins a round. Whatever two stages disagree on, it now costs at most one build in each round, and there are 45 in a run.
- Another future leaves a suspect alone for a fifth of a run once its build has been cancelled. Either of these two ends the tester's day.
- No ladder opens that a pass would end at once. The suspect gets another build of its own.

Sparing young builds from cancellation was the other option. It would have had to be repeated in each place that cancels, and it keeps workers from useful builds.

## Checks

`tests/policy/test_late_doubts.py` has a stage cancel every build, and `tests/stories/test_passed_suspects.py` has the ladder.
