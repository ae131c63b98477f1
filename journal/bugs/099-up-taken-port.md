# `up` could not bring back a node whose port was taken

**Found by** the project's own notes, and shown by an independent, model-run tester.

**How it showed.** With a dead coordinator's or cell's port held by another program, every `up` failed, after `down` too.

**Cause.** Only nodes that had never run were moved, so that no known address would change.

**Fix.** Any node moves, and `up` prints the new address. The store's members restart together for it. A node counts as serving only once its own process listens, since the other program may answer for it.

**Test.** `test_a_dead_node_whose_port_was_taken_comes_back_on_another`. An older test required the refusal, and that half of it is gone.

**Cost.** Clients and the forge need a moved coordinator's new address. If the only cell moves, running builds begin again.

**What else was tried or weighed.** The new test showed that a killed process is listed as a zombie while its other threads still hold its port. Waiting for a process now includes those.
