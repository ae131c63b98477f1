# A failover of the git host lost merges in silence

**Found by** an independent, model-run tester of the cluster under faults.

**How it showed.** The host failed over to a replica that lacked two landings. Both changes still read `merged`. The gate merged on, named neither, and refused `retry`, and `audit` passed.

**Cause.** The gate took it for a forced push, though the fence had gone back too. It repaired the fence, and with it the only evidence. `audit` excused whatever was merged before a rewind.

**Fix.** The leader [puts those very commits back](../host-goes-back.md) if nothing else has moved main, and otherwise pauses and names the changes. However main loses a merge, the change says so, and `status` and `audit` name it.
A merge that the host lost is a breach until its work is on main again.

**Found in that fix** by another independent, model-run tester, on real processes:

- While the new primary was read-only, nothing named the lost changes, since that waited for the fence to move. A notice now compares the host's main with the record whenever the origin fails.
- Under `squash`, the remedy that the pause names failed a queued child of a lost change, because the older fence had lost the history of squashes. That history is now put back even when main can't be. It also keeps the approved commits, which the other remedy needs.
- If the store was restored too, from a later time than the host, the loss was taken for a forced push, and `audit` passed. The same repair now follows a catch-up.

These held: replicas with lags of 0, 1, 4 and 8 s, one of 14 s, and ones that copy main and the fence apart, each with a killed leader and a push from outside. So did a failover that lost a withdrawal, a stack's pins and two pauses, and failing back.

**Test.** `tests/coordinator/test_host_goes_back.py`, with a leader's death at each step, lost pins and endings, and failing back.

**Cost.** Main can't be rewound together with an older fence. The state keeps up to 5,000 lost changes.
