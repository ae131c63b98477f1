# A control replayed a cached pass

**Found by** an independent, model-run tester of this release's fixes. Release 0.3.0 has it too.

**How it showed.** The job was `go test ./...`. In an outage of every test, the control said `ok (cached)`, and a good change failed.

**Cause.** A control's tree has often passed before, and the build cache outlasts a job.

**Fix.** Builds of main get each known tool's own switch. Go 1.26, Gradle 9.3, Turborepo and Nx each replayed a second run of a tree, and ran it anew as a build of main. Bazel 9 was only seen to read its switch, and Pants was not run.
At first only Go was covered, and its switch hid the flags of `go env -w`. The switches have since [moved from variables to files](../same-job.md).

An empty `~/.cache` for those builds lost on paper. It holds installed browsers and tools, so a green main could look red, and it misses caches that are remote or outside the home.

**Test.** `tests/worker/test_result_caches.py`, and `test_a_cached_pass_of_main_does_not_hide_an_outage` with a shell script in place of the tool.

**Cost.** A control runs its tests in full. With Gradle, Turborepo or Nx it also builds in full.

**A limit, and why no fix covers every tool.** A replayed pass looks like any other, so only a tree that has never passed can show that the tests work. The gate knows no such tree to be good, and would have to make one.
A new file defeats only a cache that is keyed by the whole tree. An edit of the suspect's files defeats the rest, so the smallest was tried on one of this project's files: `ruff format --check` refuses it with a last line break added, and with it removed.
A job that refuses the edit, with a broken suspect, gives the same results as a cache in an outage, with a good one. So that control would pause the gate at each broken change, for any job with a formatter.

Switches for more tools were weighed on paper, and not added. A cache in the checkout, or in the home outside its shared folders, already ends with the job. For the rest, each switch would need a trial with the real tool, and no list closes the bug.
