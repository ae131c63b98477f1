# An overturn that came during a reading of its pull request was never told

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** `show` said overturned, and the pull request's status went on saying Failed.

**Cause.** The end of a reading dropped each ended change from the watch list, even one whose news had come since the reading began.

**Fix.** A reading clears only the news from before its start.

**Test.** `test_news_of_an_ending_that_comes_during_a_reading_gets_a_reading_of_its_own` in `tests/forge/test_requests.py`.

**Cost.** At most one more reading.
