# A change passed on the wheel that an earlier job had built for uv

**How it showed.** Two jobs in turn each had a wheel of one version in `dist`, and ran `uv pip install --no-index --find-links dist own`. The second got the first one's code, so a broken change could land. `--index-url file://...` did the same. That is how many projects test the wheel that they have just built.

**Cause.** Uv's page on caching says that a local wheel goes by its time. Under uv 0.14.1 that held only for a wheel that is named by its path. One that is found in a folder counts as an index's, and goes by its name and version. The folder's path is the same in all of a worker's builds, and [the pruning](../job-caches.md) knew only indexes with an `http` address.

**Fix.** Uv notes a package from a file in a `.rev` record. The folder of any index that has one is deleted before the next job. So a job that installs from a folder of the machine unpacks or builds those packages again.

**Test.** `test_uv_installs_the_wheel_that_this_job_has_in_a_folder`.
