# Two limits counted more than their messages said

**Found by** an independent, model-run tester of the core.

**How it showed.** 1,999,000 files in 2,000 directories were refused as "over 2,000,000 files". A message of exactly 8 MiB was refused as "over 8 MiB of messages".

**Cause.** The first limit also counts directories, and the second counts whole commits, with their headers.

**Fix.** The messages and the documents now say so. Both inputs are still refused, so the finder's script still reports them.
The counts are the right ones: a few trees can stand for billions of empty directories, and a header can be as long as a message.

**Test.** `test_the_messages_of_one_approval_have_a_limit_together` and `test_a_few_trees_that_stand_for_a_billion_files_are_refused` ask for the full wording.

**Cost.** None.

**Failed attempts.** None.
