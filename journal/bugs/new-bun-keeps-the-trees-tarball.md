# A change to a tarball in the tree passed on Bun's copy of the old one

**How it showed.** As [under npm](new-npm-keeps-the-trees-tarball.md), with Bun 1.3.11 on a machine whose home had `~/.bun/install/cache`. The second job installed the first one's tarball and passed. With an empty cache, its tree failed the check of integrity.

**Cause.** The worker shared that cache between jobs, though Bun does not check what it finds there against the tree.

**Fix.** The cache is no longer shared. A job can still read the machine's, and what it adds ends with it. The manual had not listed it among the caches that last.

**Test.** `test_nor_what_bun_adds_since_it_keeps_a_tarball_under_its_path`.
