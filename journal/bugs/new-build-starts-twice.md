# A build that started twice could skip tests of a shared queue

**Found by** the storm, on seed 890476 under the hostile policy. The referee said that another tree was tested.

**What happened.** No other tree was. A deposed leader had offered one build twice, and its successor took over two shards of the first offer and one of the second. All three passed on the tree that landed. The referee asks for one whole offer, and found none.

Earlier seeds had shown such builds, and we had eased the referee for those that land nothing. That overlooked the jobs for which `rerun_lost_shards` is off by default. If shards take tests from a shared queue, a stopped shard takes its tests with it. A build is also offered again, with the same variables, whenever one worker fails to accept it. With real workers, one of them frozen, both shards then passed a job whose only test fails.
It takes a job that reaches its tests within seconds, or a slow failover.

**Fix.** Each offer has a number, which its workers report back. A new leader takes over only the shards of one offer. Jobs get `TOLLGATE_RUN`, which differs for each offer. The referee is unchanged.

| Other option | Why not |
| --- | --- |
| Let the referee accept any shards of one tree. | It would hide the skipped tests. |
| Give a build a new id whenever it is offered again. | A new leader can't know which waiting builds were offered, so each failover would replace them all. We did not build or measure that. It would mend queues that are named after the build, though not those named after the tree. |

**The first fix was not enough.** An independent, model-run tester found three more ways on real gates, and wrote their fixes.

| Way | Result | Fix |
| --- | --- | --- |
| A worker ran a disturbed job again under the same id. | A broken change landed. | That shard gets an id of its own, and so runs every test. |
| Two installations with one queue service counted alike. | A broken change landed. | The id also has the time at which the build was planned. |
| A frozen worker obeyed the old leader's order late, which passed for accepting the new offer. | A pass joined two runs, with no wrong verdict. | The offer is made again. |

Before those fixes, its two runs with 147 freezes and kills ended all 159 changes rightly. Only three builds started twice in them. Workers of 0.4.0 ran ordinary builds through three failovers.

**Left.** The job must use the new variable, so this stays a known issue, with an expected failure. Workers of 0.4.0 report no number, so two offers of one leader look alike on them. A queue that waits for all of its shards does not suit one that starts again alone.

**Tests.** `tests/pool/test_shared_queues.py`, `tests/pool/test_handover.py`, and the seed.
