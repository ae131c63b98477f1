# Short outages of the test system

## The problem

A short outage failed every build that began in it, and each was started again at once. Every such failure then called for two passes, made suspects of good changes, and could spoil a proof.
Two rounds of failed controls made main red, which threw away every proof that was under way. With an outage every 1.3 runs, no verdict came at all (K50).

## The design

When three builds fail early and alike, the core sends a *canary*: a build of main that runs only until it has got past that moment. If it fails too, so did a tree that has passed before, and no queued change can be the cause.
The failures of that spell are then excused, and new builds wait until a later canary gets past. `core/verdicts/outages.py` has the rule, and `outage_watch.py` the canaries and the hold.
