# A test that flaked in controls was not listed

**Found by** an independent, model-run tester.

**How it showed.** One tree failed 3 of 17 controls, and `flakes` said that no test had flaked.

**Cause.** A control's diff differs from that of its tree's other builds, so it was compared with none.

**Fix.** It is compared with the controls of the same change, on the same tree and shards. Failures in a row are still taken for an outage.

**Test.** `test_a_test_that_flakes_in_a_changes_controls_is_listed`.

**Cost.** An outage that strikes just one control reads as a flake, as it does for any other build.
