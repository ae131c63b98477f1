# One title that the host refused stopped every landing

**Found by.** An independent, model-run tester, during the work on 0.8.0.

**How it showed.** The host's rule on messages covered all refs. After one approval with the title "WIP", that change read as queued for good, and each later landing was refused.

**Cause.** An ending is the message of a commit that every later push carries, and it held titles and tests' names as they were. So did the fence, with the reasons for pauses.

**Still open.** One fix was built, and undone.

It wrote people's words as JSON escapes, which any reader of JSON undoes (`experiments/opaque_json.py`). The tester's case then held. But it worked by hiding the text from the host's rules. One of the tester's two variants was a token in a test's name, which the host's scan for secrets had rightly refused. With the escapes, that token would have reached the origin for good, where anyone who can fetch reads it, and the operator's scan would have said nothing. A stop that names its cause is the lesser harm.

Base64 was rejected before that, since a long text of it holds any three letters by chance. It has the same fault.

**Left to try.** Once the host refuses a push of endings, halve it to the one at fault, and write that one without its free text. A restore then loses that text, but not the ending. The approval's key needs a digest in its place.

**Test.** `test_a_change_whose_title_the_host_refuses_can_be_withdrawn_and_the_next_lands`, in `tests/coordinator/test_outbox.py`, is an expected failure.
