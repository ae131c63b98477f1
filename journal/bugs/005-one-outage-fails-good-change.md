# One short outage failed a good change

**Found by** an independent, model-run tester of the core. Two outages were a documented limit, and a tester of the cluster showed a service that comes and goes. Another tester failed a good change on one flake under `classic`, by the same mistake.

**How it showed.** The change made an early test quicker. Its builds reached a service while that was down, and its control reached it afterwards.

**Cause.** A control only had to start before the deciding build.

**Fix.** A verdict needs a failure, a passing control and a failure in turn, and a pass after them (`core/proof.py`). [The design](../proof-of-a-verdict.md) has the options and the numbers.

The first version also took a chain build on a shorter prefix for the first failure. A tester failed a change that had only lacked one ahead, so now only a scout counts, and the exact tree must fail twice.

**Tests.** `tests/stories/test_control_rules.py`, and `test_no_one_outage_fails_a_good_change_whenever_it_comes`, which moves an outage over 40 offsets under each policy with uneven runs. The referee and the audit check the order.

**Cost.** On an ordinary busy day, simulated, the median wait rises from 60 minutes to 114, and the p99 from 78 to 167.

**What is left.** A service that comes and goes can still strike every build of a change and spare its controls. The gate asks for more runs once it has seen good trees fail, so the first changes of such a spell are the most at risk.
With only a window of 100 runs, the tester's case failed a good change in its first seconds. A second window of 12 runs was added for that, and the case then held three times of three.
