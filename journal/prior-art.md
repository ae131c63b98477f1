# Prior art

These notes come from the code and documentation of the other systems (Zuul 14.3.0, and uber/submitqueue as of August 2026). This project has run
none of them: the [policies](../docs/design/policies.md) `classic` and `wide` stand in for them.

- **Zuul** gave the chain, the adaptive window, and verdicts only at the front of the queue. Tollgate builds only on changes that it expects to land, weighs
  a failure against the chance of a flake, and pushes the tested tree itself.
- **Uber's SubmitQueue** gave the split between a replaceable planner and a fixed checker, and building the likeliest future first. Tollgate takes its
  probabilities from scouts' results, so it needs no trained model.
- **GitHub, Mergify and Trunk** let a later pass carry an earlier failure. Tollgate lands carried changes in one merge commit, so every commit on main's
  first-parent line has passed. It batches as Mergify does only when workers are short.
- **Trunk and Aviator** hold a failure while the builds behind it run. Tollgate cancels them once blame is 90% sure that a change in them will fail.
- **Group testing** gave the scouts: overlapping groups that run at once. Bisection needs fewer builds, but each round costs a run. Weighing results by
  Bayes' rule follows Google's flake-aware culprit finding.

Tollgate has no independent lanes, does not land ahead of a slow change, and never fails a change on a build of it alone. Each of those would break a [promise](../docs/promises.md).
