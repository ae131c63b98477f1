# A stray process could outlive the search for it

**Found by** the project's own suite, once, on a loaded machine.

**How it showed.** Without isolation, a process of a job whose worker and reaper had both died was still running at the next checkout.

**Cause.** `psutil.process_iter` remembers processes. If a stray has the id of one that it remembers, the kill is refused and the next listing leaves that id out, so the search ended.
That was shown by choosing the id. It fits the failure, which itself did not repeat.

**Fix.** Each search lists the processes anew. It ends only after two that find nothing, since a process shows no variables in the middle of an `exec`.

**Test.** `test_a_stray_is_killed_though_it_has_the_id_of_an_earlier_process`.

**Cost.** One more listing, only after a worker's or a reaper's death.
