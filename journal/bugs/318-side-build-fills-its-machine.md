# A try that filled its machine stopped the queue, or failed a good change

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** While a try held the disk or the processes, every build of a good change was lost. A try that held 70 of 100 processes got a good change a confirmed failure.

**Cause.** A side build gave way only for want of workers, or to a job that ran alone. No job ran alone after a want of processes.

**Fix.** The leader stops the side builds beside any loss or timeout, and the worker notices a want of processes. See [the decision](../crowded-hosts.md).

**Test.** `tests/pool/test_crowded_hosts.py` and `tests/worker/test_shortages.py`.

**Cost.** See the decision.
