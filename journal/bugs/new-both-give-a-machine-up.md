# Two gates that wanted one busy machine both gave it up

**Found by** reading `pool/seclusion.py`, as a lead, and then shown in the simulated pool.

**How it showed.** Two gates each had a build that must run apart from other gates. A third kept the only machine busy, and its workers were refilled as they came free.

**Cause.** A gate moves its reservation if other machines are clear. It found no others, and the empty choice counted as clear. So the gate that should have kept the machine dropped it too.

**Fix.** An empty choice is never clear.

**Test.** `test_two_gates_that_want_one_busy_machine_do_not_both_give_it_up`. It was not run on real processes.

**Cost.** None.
