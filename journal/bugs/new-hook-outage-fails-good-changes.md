# With a team's CI, the outage of a hook failed every good change

**Found by** an independent, model-run tester.

**How it showed.** The host's hook had a service scan the files that a push changes, and refused the push while that service was down. Both queued changes failed as `unbuildable` within 15 s.

**Cause.** A refusal counted against the tree if the host took main's tree under the same name. That probe changes no file, and nor do the controls, so the hook passed them.

**Fix.** A refused push loses its build and blames nobody, and the probe is gone. While the first change waits for such a build, the pause `cant_build` shows the host's message. The gate keeps trying, so it needs no resume.

A probe that edits a file was dropped on paper: a hook may scan only some paths, or only some content.

**Test.** `test_a_hook_that_refuses_builds_pauses_the_gate_until_it_is_well` and `test_a_tree_that_the_host_refuses_waits_until_it_is_withdrawn`. The second replaces a test that asked for the verdict.

**Cost.** A change that the host really objects to holds the queue until it is withdrawn, as it does on a gate with workers.
