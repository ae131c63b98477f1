# Under `[ci]`, a host's rule on paths refused every build, and `check` found nothing

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A host refused any commit that changes a file under `deploy/`. No change touched that folder, but merging paused at the first approval. Release 0.6.0 had landed the change.

**Cause.** A `[ci]` that declared no kind got parents that change every file. `check` pushed such a parent only after one of its builds had failed.

**Fix.** `[ci]` must declare its kind, so only a team that asks for those parents gets them. With `sees_every_file`, `check` always pushes one, and names the remedies if it is refused.

**Test.** `test_so_is_one_whose_rule_on_paths_refuses_a_parent_that_shows_every_file`, and the cases for a missing kind in `tests/ci/test_settings.py`.

**Cost.** An upgrade step for every such gate, and one more build in `check`.
