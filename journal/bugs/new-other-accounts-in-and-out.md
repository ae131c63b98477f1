# A job's other account could not run git, and outsiders could read an idle checkout

**Found by** an independent, model-run tester of the fixes, on a running gate.

**How it showed.** In a job, git as `nobody` died with `unable to access '/etc/gitconfig'`. Outside, any account could read a checkout between jobs, and during one if the gate had a disk of its own.

**Cause.** The empty file that covers a hidden one had mode 0600. And only the folder in `/var/tmp` was closed, not the worker's own.

**Fix.** A cover can be read by whoever could read the file. An isolating worker gives its folder mode 0700.

**Tests.** `test_their_git_runs_though_the_systems_settings_are_hidden` and `test_nor_in_the_workers_own_folder`.

**What is left.** The gate's mirror, caches and logs have the modes that the umask gives, so other accounts can read them unless the gate's folder is closed.
