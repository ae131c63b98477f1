# Each gate took the whole of an inherited `ci.max_builds`

**Found by** an independent, model-run tester.

**How it showed.** Two gates with one `[ci]` table pushed twice as many builds as the CI could run. Those that waited past `start_seconds` were lost.

**Cause.** Each gate got a copy of the table.

**Fix.** The gates that inherit it divide the limit by their shares. Lending an idle gate's part would take agreement between leaders, which for workers the cells provide. A gate with `[ci]` has none, so that was not built.

**Test.** `test_gates_that_inherit_one_ci_stay_within_its_limit_together` and `test_they_divide_it_by_their_shares`.

**Cost.** An idle gate's part stays unused, and adding such a gate changes the others' settings. Each gate keeps at least one build, so more gates than builds still exceed the limit.
