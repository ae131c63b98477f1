# Slow builds behind the first change could keep its proof from workers

**Found by** a model-run review of the design.

**How it showed.** Under `wide`, builds that never ended filled a small pool, and the first change got no verdict. Under `scouted` it took over ten runs.

**Cause.** A priority only orders the builds that wait. Only `scouted` ever cancelled a running build for an earlier change.

**Fix.** Under any policy, a build for the first change that has waited for a run and a half cancels those behind it that have run as long, from the back (`core/giving_way.py`). The others end sooner by themselves. The referee now checks [the bound on a first change's wait](../../docs/promises.md#2-an-acknowledged-approval-is-never-lost) on every simulated day.

**Test.** `tests/stories/test_right_of_way.py`.

**Cost.** A slow build behind a proof may have to run again.
