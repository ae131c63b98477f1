# Would a test notice if a worker's safety check went?

With the list in `tests/mutations/pool.py`, `python -m tests.mutations` removes 84 checks of the pool, the cell, the worker and the cache, one at a time. Each must be noticed by
the tests listed for its file. A cluster test might catch more, but only by luck of timing.

The first run left 34 unnoticed. Among them were the comparison of the checkout's tree with the build's, a second Start to a busy worker,
taking over an offer of another tree, an orphan's exit status passing for the job's, and the checksum of a large pack. The checks
themselves were right. Each got a test, and a second run of those 34 left none unnoticed.

The list is written by hand, so a new check is not covered until it is added.
