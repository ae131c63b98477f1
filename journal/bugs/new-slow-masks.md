# A job's output could stall its worker in the masks

**Found by** the project's own review, which fed the masks about 60 kinds of repeated text.

**How it showed.** After `set -x` had shown a secret of 6,000 lines, 256 KiB of plain output took over 3 s, where it had taken 0.03 s. So did a repeated `cat` of a secret file. The masks run in the loop that also sends the worker's heartbeats.

**Cause.** The limit on secrets was checked once for a whole value or chunk. Each form of each line then cost a search of every chunk, and of every block of base64 in it. A traced file was read and encoded again at each mention.

**Fix.** With over 50 secrets, only those whose first four bytes are in the text are searched for (`worker/known_secrets.py`). A file's text is learnt once. The first case now takes 0.35 s.

**Test.** `test_a_secret_of_many_lines_does_not_hold_the_worker_up`.

**Left.** Thousands of secret lines that all begin alike are still searched for one by one. An endless line of `TOKEN=` is read again for each chunk, but only its last 64 KiB.
