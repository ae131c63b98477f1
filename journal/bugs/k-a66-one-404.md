# Three lookups believed a single 404

**Found by** a reading of [an earlier fix](new-outage-ends-after-its-404.md).

**How it showed.** If an outage ended between a 404 and the call that confirms it, the gate took a fork for one with no pushes.

**Cause.** That lookup, the one for a reopened pull request's commits, and every optional lookup on GitHub asked only once.

**Fix.** They ask twice, as the others do.

**Test.** `test_one_404_does_not_hide_a_forks_pushes`.

**Cost.** Two more calls for each thing that is really missing.
