# A failover of the git host lost merges in silence

**Found by** an independent, model-run tester of the cluster under faults.

**How it showed.** The host failed over to a replica that lacked two landings. Both changes still read `merged`. The gate merged on, named neither, and refused `retry`, and `audit` passed.

**Cause.** The gate took it for a forced push, though the fence had gone back too. It repaired the fence, and with it the only evidence. `audit` excused whatever was merged before a rewind.

**Fix.** The leader [puts those very commits back](../host-goes-back.md) if nothing else has moved main, and otherwise pauses and names the changes. However main loses a merge, the change says so, and `status` and `audit` name it.
A merge that the host lost is a breach until its work is on main again.

**Test.** `tests/coordinator/test_host_goes_back.py`, with a leader's death at each step, lost pins and endings, and failing back.

**Cost.** Main can't be rewound together with an older fence. The state keeps up to 5,000 lost changes.
