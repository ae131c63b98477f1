# Jenkins's plugin for Gitea passed a build at its checkout

**Found by** an independent, model-run tester.

**How it showed.** A pipeline set `currentBuild.result` before `checkout scm`, and a broken change landed before any test had run. A run with failed tests, which the plugin posts as `warning`, failed its change as `unbuildable`. A mock stood in for Jenkins.

**Cause.** The plugin posts the run's present result at each checkout, and the gate took the first `success` as final.

**Fix.** `warning` from a Jenkins run is a failure. A run's first status is never its ending. A `success` that is its second status counts only once it has stood for a minute.

The first plan was to demand a third status, since the plugin's source posts at the start, at the checkout and at the end. But two excerpts of logs show just one `pending` in a sound run, probably because the revision is unknown at the start. Such a Jenkins would then pass nothing.

**With `ci.jenkins_url`** the gate asks Jenkins whether the run is still building, and how it ended, so no status is trusted and no minute is needed. The login goes only to links below that address. It can't be the default, since it needs a login. Jenkins could not be installed, so it was tried on real Gitea with a stand-in for that one request.

**What is left without it.** The minute only narrows the gap. If an early `success` follows a `pending` of its run and the tests take longer, or follows two, the statuses are those of a sound run. So no rule on statuses can mend it, short of holding every pass of Jenkins until the timeout, and a run that hangs would pass even then. The later failure pauses the gate. The case `a later checkout` is an expected failure.
Learning a pipeline's habit from one long build, as for [two starts with no link](new-two-pendings-with-no-link.md), was dropped on paper. Every Jenkins would pay that wait, and a sound pipeline that checks out again after its tests also posts two passes.

**Test.** `test_jenkins_passes_by_its_ending_and_not_by_its_checkout`.

**Cost.** A pass of Jenkins on Gitea takes a minute longer, without that key.
