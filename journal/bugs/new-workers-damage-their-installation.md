# Workers that started together damaged their own installation

**Found by** us, when 16 outside cases started at once from one new virtual environment that was made of hard links, as uv makes them.

**How it showed.** A file of pygit2 had the wrong content, and no later gate could start.

**Cause.** A worker [replaces such links with copies](new-gate-linked-to-a-cache.md), through a temporary file that was named after its process id. Workers in different process namespaces can have the same id.

**Fix.** The name is random, which costs nothing.

**Test.** `test_workers_that_start_together_leave_each_installed_file_its_own_content`.
