# A control was another job than the build it was compared with

**Found by** an independent, model-run tester who compared the gate with the tools' own documents. This covers bugs 114, 115 and 116.

**How it showed.** A Makefile that passed `$(GOFLAGS)` to `go build` failed every build of main, so the first broken change paused the gate. With a team's `GOFLAGS=-count=2`, main was tested once
and changes twice, and a good change was blamed for main's test. Turborepo hid the switch from `go test`, so an outage failed a good change.

**Cause.** Builds of main alone got variables that other programs read too, and that wrappers drop.

**Fix.** The switches are in each tool's own files. [The design](../same-job.md) has the options, the cost and what is left.

**Tests.** `tests/worker/test_result_caches.py`, with real Go, Make and Turborepo. The test of 0.4.0 only read the variables back, and so could show none of these.
