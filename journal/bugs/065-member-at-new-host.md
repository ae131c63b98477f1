# Replacing a member at a new host stopped the store

**Found by** an independent, model-run tester of the runbook.

**How it showed.** The certificate did not name the new host. Both survivors were restarted as the runbook said, and waited for it for ever.

**Cause.** The steps left out the certificate, and `check` did not compare it with the addresses.

**Fix.** `check` makes a handshake in memory for each host. The steps now replace the certificate first, and confirm that the new member can be reached before the others
restart. The tester's script was adapted to that, and its copy still fails on 0.3.0.

**Test.** `tests/cli/test_check_certificates.py`.

**Cost.** None.
