# The front said that a gate was starting when it was not

**Found by** an independent, model-run tester.

**How it showed.** It did so for good once the coordinator's folder had been cleared, and also for a request with a damaged gzip body.

**Cause.** The gates' sockets went with the folder, and nothing noticed. An error in reading the caller's body was taken for the gate's absence.

**Fix.** The folder is made again, and a gate that has lost its socket is restarted. A damaged body gets 400.

**Test.** `test_a_lone_coordinator_takes_on_gates_at_sighup_and_outlasts_the_loss_of_its_sockets` and `test_a_damaged_body_is_the_callers_fault`.

**Cost.** Clearing the folder makes each gate that is led there fail over.
