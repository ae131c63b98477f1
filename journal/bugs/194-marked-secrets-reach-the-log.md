# Secrets that the manual says are masked reached the log

**Found by** an independent, model-run tester.

**How it showed.** The log showed a token that `base64` had wrapped, a variable after a colour code, a header after a written `\n`, a key with pytest's `E` before each line, and a URL's signature after `\u0026`.

**Cause.** The masks expected unbroken base64, a word boundary before a name, only white space between a key's lines, and a plain `&`.

**Fix.** A block of base64 is joined before it is searched (`worker/wrapped_secrets.py`). A colour code or a written line break ends a word. All from a key's BEGIN to its END is masked. Masking base64 in pieces of 16 characters was weighed and dropped, since a short secret that is wrapped in its middle has no whole piece.

**Test.** `test_and_in_base64_that_is_broken_into_lines`, and new rows of `test_a_credential_is_masked_wherever_the_chunks_end` and `test_and_one_that_other_output_marks`.

**Cost.** Masking 7 MB of pytest's verbose output, with eight known secrets, went from 33 to 12 MB/s of processor time. A line that ends in 56 or more digits of base64 shows in a live log only when more output follows.

**Failed attempt.** The first pattern allowed any number of colour codes after a name, and took 12 s for 256 KiB of nothing but those codes. It now allows eight.

**What the first fix broke and missed.** An independent, model-run tester found that a key's lone first line swallowed a traced `TOKEN=` after it, so that token was never learnt. A PGP key with a header was also logged whole as a variable's value. A traced assignment now ends a key, and both kinds of first line count. The tests are in `tests/worker/test_printed_keys.py`. One lead is left: masking a megabyte of traced `cat` commands took over 30 s in the library.
