# A lent cache was used again after a crash

**How it showed.** By reading. A [lent cache](../job-caches.md) is an overlay with the option `volatile`, which skips every sync, even one that a tool asks for. Linux's page on overlays says that such a mount leaves a mark, and that after a crash its upper folder must be thrown away. The worker deleted only the mark. So a file that a power loss had cut short could fail each later job that got that cache. We did not cut any power.

**Fix.** The worker deletes the mark as each job ends. If one is still there when the cache is next lent, what jobs had added to that cache is deleted too. A worker that was only killed thus also costs one cold start.

A power loss just after a job's end, before Linux has written its files, leaves no mark. The cache is then as exposed as that of a tool which never syncs.

**Test.** `test_but_not_what_was_written_through_an_overlay_that_a_crash_left_behind`.
