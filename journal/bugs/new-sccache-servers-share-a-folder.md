# Several servers of sccache shared one folder

**How it showed.** By reading. Sccache's page on local storage (`docs/Local.md`) says that a folder takes one server at a time, and that more will race and make builds fail. We did not provoke such a failure.

**Cause.** A sealed job has its own network, and the port of the machine's sccache is withheld from it. So each job starts a server, and all were given the same folder.

**Fix.** The folder is [lent to one job at a time](../job-caches.md), as Gradle's is. A machine thus fills one copy for each job that it runs at once.

**Test.** `test_two_jobs_never_have_at_once_a_cache_that_takes_one_server`.
