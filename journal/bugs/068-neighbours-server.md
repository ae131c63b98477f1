# A job tested its neighbour's server

**Found by** an independent, model-run tester of the workers, and by the project's own notes.

**How it showed.** A broken change passed against the server of a good one on the same machine, and landed. One suite was refused its port and then bound port 0. Another's client finished before its own server had tried to bind. A third used an abstract socket.

**Cause.** Only `bind` was watched, and any later `bind` of another port was taken for moving on.

**Fix.** `connect` and `sendto` are watched too, for Unix sockets as well. A job that meets another's address is stopped before the call returns, so nothing is guessed about what it would do next. [Fixed ports](../fixed-ports.md) has the options.

**Test.** `test_a_job_that_meets_a_neighbours_server_has_no_result`, with six kinds of address, as server and as client.

**Cost.** A connection takes 350 to 400 µs, against 80. A suite that tries the next port now runs one at a time on a machine.

Since 0.6.0, `sendmsg` and `sendmmsg` are watched too. The filter can't see whether they name an address, so each took about 0.2 ms more, in one run of 2,000 on a busy machine.

**Left.** Ports of a container engine, calls through `io_uring`, which no filter sees, jobs without isolation, and workers of another account are not watched.

**What the first fix broke.** An independent, model-run tester of the fix found that a signal can end a watched `connect` before the reaper takes it. Python takes that for a connection in progress, and good changes failed.
The kernel offers no way to prevent it, but it numbers the calls, so the reaper sees the gap. A job that fails after one runs again with its clients unwatched, and with every address to itself.
The same tester found that a newcomer deletes its neighbour's socket file before its `bind` can be stopped. The neighbour's failure then no longer counts, and it runs again alone.
