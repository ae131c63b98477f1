# A job tested its neighbour's server

**Found by** an independent, model-run tester of the workers, and by the project's own notes.

**How it showed.** A broken change passed against the server of a good one on the same machine, and landed. One suite was refused its port and then bound port 0. Another's client finished before its own server had tried to bind. A third used an abstract socket.

**Cause.** Only `bind` was watched, and any later `bind` of another port was taken for moving on.

**Fix.** `connect` and `sendto` are watched too, for Unix sockets as well. A job that meets another's address is stopped before the call returns, so nothing is guessed about what it would do next. [Fixed ports](../fixed-ports.md) has the options.

**Test.** `test_a_job_that_meets_a_neighbours_server_has_no_result`, with six kinds of address, as server and as client.

**Cost.** A connection takes 350 to 400 µs, against 80. A suite that tries the next port now runs one at a time on a machine.

Since 0.6.0, `sendmsg` and `sendmmsg` are watched too. The filter can't see whether they name an address, so each took about 0.2 ms more, in one run of 2,000 on a busy machine.

**Ports that no call names.** No filter sees a port that a container engine binds, or a call through `io_uring`. But it sees the way there: a `connect` to the engine, or `io_uring_setup`. Since 0.6.0 such a job needs the whole machine, as one that writes in the home does. That costs a machine all but one of its workers, until the job sets `unseen_ports = false`. Refusing rings was weighed, and would fail or skip the tests that need one. Libuv makes a ring in every program and gives it no address, so those programs are excepted. `tests/worker/test_unseen_ports.py` has a real ring, and a plain socket in place of the engine. No real engine was run.

**Libuv was first known by a list of names.** Our own review ran real programs beside a neighbour. Node 20 and 26, npm, Neovim, CMake and uvloop went on. Julia, the standalone pnpm and a Node under another name were stopped, and would have run one to a machine. Now the program's files are searched for the variable that libuv reads, once for each reaper, and all of these go on. That took 38 ms for pnpm, in one run. `test_so_does_a_program_of_any_name_that_has_libuv_built_in` shows it. A tester also landed a broken change through a program that was merely named `node`, so no program's name counts now. Another found that uvloop under `chroot` ran alone, since its path was given the root's twice. `test_or_if_it_has_loaded_libuv_under_chroot` shows that. Node 26 was then run again as root and as an ordinary account, also from the home, in a nested sandbox and with its file deleted. A program that makes a ring only for files, without libuv, still runs alone.

**Left.** Jobs without isolation are not watched, which has a strict xfail. Watching those of a root worker is left to try. Workers of different accounts or temporary folders share no file of claims. An engine behind a socket with an unusual name is missed, and so is a second ring in a program that has libuv. `test_a_ring_beside_libuvs_reaches_no_neighbours_server` is the expected failure of that. Left to try: tell libuv's rings by the code that makes them.

**What the first fix broke.** An independent, model-run tester of the fix found that a signal can end a watched `connect` before the reaper takes it. Python takes that for a connection in progress, and good changes failed.
The kernel offers no way to prevent it, but it numbers the calls, so the reaper sees the gap. A job that fails after one runs again with its clients unwatched, and with every address to itself.
The same tester found that a newcomer deletes its neighbour's socket file before its `bind` can be stopped. The neighbour's failure then no longer counts, and it runs again alone.

**The outside case** with a port allows 120 s, which is too short for the 14 builds of a proof that take turns at that port. An independent, model-run tester gave it 400 s, and got the right verdict after 157 s, in one run on a busy machine.
