# Any local account read the source and the logs, and pushed to the server of `up`

**Found by** an independent, model-run tester.

**How it showed.** With the usual umask, `nobody` read the mirror, the workers' cache and the jobs' logs. It also pushed to main on the git server that `up` starts.

**Cause.** Folders were made with the umask's mode, and that server asked for no password.

**Fix.** Every node closes its folder at each start, and `up` closes its logs, the served repository and the folders of nodes that are gone. With `job_user`, that account's group may pass through the machine's folder. The server demands the password in `repo.url`, which `up` makes if there is none. `up` leaves the mode of its `--dir` itself alone, since that may be a home or a shared folder.

**Test.** `tests/cluster/test_other_accounts.py`.

**Cost.** A clone of an older trial's origin needs the new address, and git makes one more request to that server for each command. A program of another account can no longer read the nodes' logs. A node refuses a shared folder such as `/tmp` as its `--dir`.
