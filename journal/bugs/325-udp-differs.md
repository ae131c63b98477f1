# UDP differed in a seal

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A job could not share the port of the machine's mDNS responder. It lost TFTP's answer from another port, an answer from `127.0.1.1`, and any datagram of over 65,492 bytes. Each failed a good change.

**Cause.** Stand-ins were bound exclusively, and never learnt which address was called. The sockets of the machine were connected. Fragments were dropped.

**Fix.** One path now carries all datagrams. The machine's socket is not connected, and each answer reaches the job from its true address. A stand-in shares its port exactly if its service does. Fragments are joined. See [the decision](../same-network.md).

**Test.** `test_socket_calls_end_as_on_the_machine`, in `tests/worker/test_same_network.py`.

**Cost.** A datagram to a service and back takes about 25 µs more. Anyone who learns the port that the machine chose can send to that socket of the job, as in a clone.
