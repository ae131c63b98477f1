# A retry of 1,000 changes got nothing done on a busy leader

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** Each request got 503 after 80 s, and its repeat started from nothing.

**Cause.** The retry awaited several queries of the catalog for each change, one after another. On a busy loop each takes tens of milliseconds.

**Fix.** `PastChanges` reads about a whole generation of changes at once, and remembers it for the request. A query returns its rows as one value, since each row made its thread wait for the interpreter's lock. A repeat no longer waits, layer by layer, for the changes that an earlier copy has made. The tester's retry now took 21 s under the same load.

**Test.** `test_a_large_retry_waits_for_the_catalog_no_more_often_than_a_small_one`, in `tests/coordinator/test_retried_parents.py`.

**Cost.** None. A chain that is linked only by `after`, or a stack of pull requests, still takes a push for each layer, but a repeat goes on from where the last one stopped.
