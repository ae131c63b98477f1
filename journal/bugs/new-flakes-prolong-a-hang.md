# Flakes make a hang's proof take up to 24 timeouts

**Found by** the project's own sweep, on seed 71013. It is open.

**How it shows.** In a pool of one build whose runs take five minutes, a change that hangs got its verdict after 21 timeouts of an hour each. The longest wait was 1,420 minutes, of 1,270 allowed. The job names no tests, and 15% of its builds flake.

**Cause.** Four controls flaked. A failed control counts as failing alike unless names show another cause (`_alike` in `core/verdicts/tally.py`), and a timeout names no test. So each asked for four more timeouts, though it had failed within minutes.

**Left to try.** No fix was tried. A control that fails quickly could count for less against timeouts. But one flapping service can both hang a job and fail it, so that must first be measured with `benchmarks.wrong_verdicts`.

**Test.** The case "controls flake" of `test_a_change_that_hangs_ends_within_twelve_timeouts` is the expected failure. The seed itself takes half a minute: `python -m benchmarks.sweep --seeds 71013 71013`.
