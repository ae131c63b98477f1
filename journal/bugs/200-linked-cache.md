# Two repositories' jobs shared a cache that lay behind two links

**Found by** an independent, model-run tester.

**How it showed.** `~/.cache` led to `/scratch/cache`, and `/scratch` was a link too. A job read what another repository's job had left there.

**Cause.** One list served two ends. A cache behind a link that jobs can change is not exempted from the home's protection, and so it was not swapped either, though jobs could write it anyway.

**Fix.** Every cache that a job can write for good is swapped, wherever it lies.

**Test.** `test_the_homes_caches_last_for_each_repository_apart[scratch/cache]`.

**Cost.** None.
