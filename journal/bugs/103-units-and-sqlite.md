# The systemd units did not fit what `init` writes

**Found by** an independent, model-run tester of the manual's claims.

**How it showed.** `ProtectSystem=full` made `/etc/tollgate/store.sqlite` read-only, so the coordinator could not start. The worker's unit also named a `ca.pem` that a gate without TLS lacks.

**Cause.** The units were written for the three-machine example alone.

**Fix.** The coordinator's unit has `ReadWritePaths=/etc/tollgate`. The worker's passes `--tls-ca` only if the file exists. `check` tries the store's folder.

**Test.** `test_the_units_run_a_gate_on_sqlite` reads the units and runs their commands, with bubblewrap in place of systemd's sandbox. They have still never run under systemd itself. The tester's case copies the old unit's mounts, so it was adapted to read them from the unit.

**Cost.** The coordinator may write its configuration's folder, which its account owns anyway.

**What else was tried or weighed.** `init` could put the file under `/var/lib`. That would not mend existing deployments, and `init` for a trial in a home folder would need root.
