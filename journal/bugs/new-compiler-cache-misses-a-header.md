# A change that added a header passed on ccache's old object

**How it showed.** A file included `a.h`, which the second folder of its search path had. A change added a broken `a.h` to the first folder. Ccache 4.14 returned the earlier job's object, and the job passed. Without the cache, the tree did not compile.

**Cause.** Ccache and sccache use a direct mode by default, whose key has the headers that the last compiler read. The manuals of both warn that it misses a header which did not exist then. [The gate shared both caches](../job-caches.md) as if they went by content alone.

**Fix.** Every job gets `CCACHE_NODIRECT=1` and `SCCACHE_DIRECT=false`, unless the worker's own variables ask for that mode. The key is then the preprocessor's output. A hit costs a run of the preprocessor, which has not been measured on a real project.

**Tests.** `test_cached_compilers_preprocess_each_file_unless_the_worker_says_otherwise`, and with the real tools `test_a_cached_compiler_sees_a_new_header_that_hides_an_old_one` in `large_tools.py`.
