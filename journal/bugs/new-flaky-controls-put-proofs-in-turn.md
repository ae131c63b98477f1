# After a storm of flakes, verdicts came one after another, two runs apart

**Found by** the project's own measurements. `tollgate sim hard --seed 202` had a p99 of 615 minutes, and 711 at commit 53d508d, against 139 in 0.3.0.

**How it showed.** Long after the storm, each broken change stayed first for 76 minutes, while most of the pool was idle.

**Cause.** Controls can fail because of a change ahead, so a suspect that is not yet first gets only two rounds that fail. A round counted as failed if one of its copies flaked, though another passed.
In a storm most rounds do, so those suspects got no more controls until they were first. Their proofs were needed again because a flaked check of companions had excused all their failures. Companions have since been removed.

**Fix.** Only rounds since the last one with a pass count (`core/control_planner.py`). What a verdict needs is unchanged.

**Test.** `test_only_rounds_without_a_pass_keep_a_suspect_from_more_controls_until_it_is_first`.

**Cost.** None is known. That day's p99 is now 214 minutes, with both causes gone. They were not measured one by one.
