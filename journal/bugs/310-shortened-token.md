# The log showed most of a token that pytest had shortened

**Found by** an independent, model-run tester.

**How it showed.** `assert token == 'x'` printed the first 12 and the last 13 of its 40 characters.

**Cause.** The mask knew only whole secrets.

**Fix.** It hides six or more characters of a secret's beginning before three dots, and of its end after them.

**A design that was dropped.** Doing so for every secret that the worker knows would give them all away. A try could print guesses at the next character, each before three dots, and see which one is masked. So this covers only the secrets that the job has: its own variables, and files that it can read.

**Test.** `test_a_shortened_secret_is_masked_if_the_job_has_it`.

**Cost.** The last word of a live log waits for its end, unless it has a row of dots. The times are [with the other masks'](306-tokens-that-the-mask-missed.md).
