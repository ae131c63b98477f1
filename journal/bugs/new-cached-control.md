# A control replayed a cached pass

**Found by** an independent, model-run tester of this release's fixes. Release 0.3.0 has it too.

**How it showed.** The job was `go test ./...`. In an outage of every test, the control said `ok (cached)`, and a good change failed.

**Cause.** A control's tree has often passed before, and the build cache outlasts a job.

**Fix.** Builds of main get `-count=1` in `GOFLAGS`. Bazel and Gradle have no such variable, and their caches may be remote, so emptying the home would not help. For them it stays open, and the manual says what to do.

**Test.** `test_a_cached_pass_of_main_does_not_hide_an_outage`, with a shell script in place of the tool. Its second case is expected to fail.

**Cost.** A control of a Go project runs its tests in full.
