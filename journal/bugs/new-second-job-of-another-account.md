# With `--job-user`, a worker could run only one job

## What happened

[A fix](new-other-accounts-in-and-out.md) closed each worker's folder to other accounts when a job started, so that outsiders could not read an idle checkout. But with `--job-user`, git writes the checkout as that account. Every checkout after the first failed with "Permission denied". No release had this bug.

It was found by reading, while the shared checkout was being designed. Each test of another account ran one job on a worker.

## Fix

The folder belongs to the job account's group, which may pass through it and not list it. Other accounts of that group can therefore reach an idle checkout. Giving the folder to the account itself was rejected, since the worker, as root, opens files in it by name.

The test of another account's job now runs two.
