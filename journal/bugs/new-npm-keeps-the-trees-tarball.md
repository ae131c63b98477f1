# A change to a tarball in the tree passed on npm's copy of the old one

**How it showed.** A tree depended on `file:own.tgz`. A change replaced that tarball, and left the lock file as it was. Its job's `npm ci` installed the old tarball and passed. With an empty cache, the same tree fails with `EINTEGRITY`. So the change could land, and break every fresh clone.

**Cause.** Npm 11 first asks its cache for the digest in the lock file, and reads the tarball only if that fails. The cache goes by content, but the lock file's digest serves as a name for a file of the tree.

**Fix.** What npm has cached from a file is deleted before the next job: both the record and the content. The content of what a job served to itself now goes too, where only its record did. If a registry's package had the same content, npm downloads it again.

**Tests.** `test_npm_reads_the_trees_own_tarball_though_the_lock_names_an_earlier_one`, and the one after it.
