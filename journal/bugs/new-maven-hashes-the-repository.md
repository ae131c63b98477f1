# The pruning would not know a repository under a newer Maven

**How it showed.** By reading. From release 2.0.23, Maven's resolver records where a file came from as the repository's id, a dash, and the SHA-1 of its address. That is the default `nid_hurl` in its `EnhancedLocalRepositoryManagerFactory`. We had no Maven with that resolver to run.

**Cause.** [The pruning](../job-caches.md) compares that record with the ids of the tree's own repositories, and none would have matched. So a jar from a folder of the tree would have lasted, and a change that broke it could have passed on the old one.

**Fix.** The hash is left out of the comparison.

**Test.** `test_so_too_where_maven_adds_a_hash_of_the_address_to_a_repositorys_id`.
