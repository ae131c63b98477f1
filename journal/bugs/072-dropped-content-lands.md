# Content that its server had dropped still landed

**Found by** the project's own notes, as a known limit. An independent, model-run tester then showed it on real processes.

**How it showed.** Main could not be cloned, in six ways. At the last check an LFS server was down, denied access or was slow, or a git server denied access. The object lay inside a submodule. Or the leader died just after the pass.

**Cause.** The last check took silence for consent. Its lists were saved every two seconds, and dropped when too long. Submodules' LFS objects were on no list.

**Fix.** Every landing asks, however fresh its pass. Without a yes, after 10 s of retries, the pass is void. The new build then waits, pauses or blames by the usual table, so the landing needed no rules of its own. The leader stores a list before it answers the worker, and so before the pass. If the lists don't fit, it stores the trees' names, and a new leader builds those again. All LFS objects of a new or moved submodule are confirmed, and all of the tree's when `.lfsconfig` changes.

**Test.** `test_a_pass_does_not_land_until_the_server_of_its_content_confirms_it`, which replaces a test that such a pass lands. Also the last three in `tests/worker/test_dropped_content.py`.

**Cost.** An outage of over 10 s at a landing costs a run of that change and those behind it. A pass that adds content costs a write to the store, and a moved submodule costs a request for each 40 of its LFS files. These were not timed.

**Left.** Content that is dropped during the push itself still lands. The two servers share no transaction, so no fix exists. `test_nor_does_one_whose_content_is_dropped_during_the_push` is its expected failure.
