# One title that the host refused stopped every landing

**Found by.** An independent, model-run tester, during the work on 0.8.0.

**How it showed.** The host's rule on messages covered all refs. After one approval with the title "WIP", that change read as queued for good, and each later landing was refused.

**Cause.** An ending is the message of a commit that every later push carries, and it held titles and tests' names as they were. So did the fence, with the reasons for pauses.

**Fix.** Both write people's words as JSON escapes, so the format is the same to any reader of JSON. A title that goes to main is still plain there, so the host can refuse that change.

Base64 was rejected, since a long text of it holds any three letters by chance. Compressed hex would have broken every reader. Leaving the text out would have lost it in a restore.

**Test.** `test_no_words_in_an_ending_or_an_order_can_make_the_host_refuse_the_fence`, in `tests/coordinator/test_outbox.py`.

**Cost.** Such text takes six bytes a character before git compresses it. `git log --grep` no longer finds it, and nor does a host's scan for secrets.
