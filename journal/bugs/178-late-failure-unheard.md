# A late failure went unheard after a restart, or without webhooks

**Found by** an independent, model-run tester.

**How it showed.** A second run failed while the leader restarted, and the change landed half a minute later with no pause. A failure that was posted for an archived build got 404.

**Cause.** Only a webhook told of a status on a passed build, and a new leader knew only the builds in its state.

**Fix.** `ci/late_reports.py` reads a build's statuses again just before its landing, which waits while the forge can't be read. It also reads them whenever the pass's age has doubled. A new leader loads the last 10,000 builds from the archive.

A row for each commit was the first plan. The archive already has the builds, those of earlier releases too, and retention already deletes them.

**Test.** `test_a_landing_waits_until_the_forge_has_been_read_again`, `test_a_failure_on_the_forge_after_the_landing_is_found_with_no_webhook` and `test_a_late_failure_pauses_after_archiving_and_a_failover`.

**Cost.** One more reading for each landed build, and about ten later ones. On GitHub those use only spare quota, and come at most every 10 s. A failure that came after its build was archived pauses again under a new leader, for up to three timeouts.
