# A change of `queue_on` or `label` withdrew the queue, or landed old reviews

Found by an independent, model-run tester of the forges.

**How it showed.** After a switch to commands, every queued pull request was withdrawn. After a switch to reviews, every old review queued its commit.

**Cause.** Past events were judged by the present settings.

**Fix.** A queued change's own request counts whatever the settings are. The gate stores since when reviews and the label have queued, and ignores older ones.

**Test.** `test_a_change_of_settings_withdraws_nothing_and_makes_no_request_of_an_older_review` in `tests/forge/test_requests.py`.

**Cost.** None.
