# A job could not write a cache that lay behind two links

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** `~/.cache` led to a folder through a second link, in the temporary folder. Every job failed to write there, and main was called red.

**Cause.** The job got a copy of the link's target, but its own temporary folder lacked the link on the way.

**Fix.** The job gets every link on the way from a link in its home.

**Test.** `test_a_job_writes_a_cache_that_lies_behind_two_links`.

**Cost.** A few `lstat` calls for each link in the home.
