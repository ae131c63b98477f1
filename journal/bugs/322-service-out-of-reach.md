# A service behind a NAT rule, or on a late abstract socket, was out of reach

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A database was published on `127.0.0.1` by a NAT rule. The job was refused, its suite skipped the test, and a broken change landed. An abstract socket that was made during the job was never reached, and a good change failed.

**Cause.** The keeper knew a service only by its socket, and a call to the job's own addresses never left the job's network. It looked for abstract sockets once.

**Fix.** A refusal by the job's kernel now goes to the keeper, which makes the same call on the machine. Abstract sockets are polled with the others. A datagram of over 520 bytes still does not pass a NAT rule. See [the decision](../same-network.md).

**Test.** `test_socket_calls_end_as_on_the_machine` and `test_a_name_server_behind_a_nat_rule_answers_the_machines_first_datagram`, in `tests/worker/test_same_network.py`.

**Cost.** A refused connection takes 160 µs, where it took 30. A seal needs the kernel's nftables. On a machine that tracks connections, a closed UDP port refuses a moment after `send` has returned.
