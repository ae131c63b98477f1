# A change landed without the test that had filled the disk

**Found by** an independent, model-run tester. 0.5.0 has it too.

**How it showed.** With a job that tests only what changed, B made A's new test fill the disk. The builds of A+B were aborted. Once A had landed, B passed without that test, and landed.

**Cause.** Only a shard's result or a named test bound a change to its build's diff. An aborted build has neither.

**Fix.** Every aborted chain build binds as a failed one does. Binding only the last, which reads `unbuildable`, would be too late if A lands before it.

**Test.** `test_an_aborted_build_keeps_its_tests_as_a_failed_one_does`.

**Cost.** After an abort that was the machine's fault, the change keeps its older base, and so runs more tests, as after a flake. This was not measured.
