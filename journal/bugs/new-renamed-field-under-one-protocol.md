# A renamed field stopped a gate that was upgraded from 0.7.0

**Found by** an independent, model-run tester, before release 0.8.0.

**How it showed.** After `tollgate up` with the reorganised code, no node was restarted, and the next coordinator ran no build. In a rolling upgrade, old workers counted as live, builds waited for good, and nothing said to upgrade.

**Cause.** The reorganisation renamed a field of a message while it still counted as part of 0.7.0. Once the earlier commit was released, two releases had one version and one protocol number.

**Fix.** The version is 0.8.0 and the protocol is 8, so `up` restarts old nodes, and `status` names any that are left.

**Test.** `tests/pool/test_protocol.py` covers the refusal of another protocol. Both of the tester's upgrades now hold.

**Cost.** The builds that run during the upgrade are lost.
