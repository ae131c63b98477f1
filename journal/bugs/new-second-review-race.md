# On Gitea, approving twice could withdraw the pull request

Found by the project's random test of stacks, on a loaded machine.

**How it showed.** A reviewer approved three times in a row, and the change was withdrawn as "rob's review was dismissed".

**Cause.** A review dismisses its writer's last one. The gate read the timeline and then the reviews, so it could see the dismissal without the new review.

**Fix.** If the reviews have an opinion that the timeline lacks, the timeline is read again.

**Test.** `test_a_review_during_a_reading_does_not_only_dismiss_the_one_before` in `tests/forge/test_gitea_ways.py`.

**Cost.** One more call, in that race.
