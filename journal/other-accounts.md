# A job that switches accounts starts again with an open checkout

**Superseded** by [sealed-jobs](sealed-jobs.md). The worker no longer watches for a switch of account, or starts a job again.

## Problem

While a job runs, its checkout lies in a folder of mode 0700 under `/var/tmp`. That keeps the machine's other accounts from unmerged code. It also [failed a good change whose test drops root](bugs/113-job-switches-account.md).
Three things are wanted at once:

1. Other accounts reach the checkout from inside the job.
2. They don't from outside.
3. A file can be renamed or hard-linked between `/tmp` and the checkout, as 0.4.0 promised.

Linux renames only within one mount. If the checkout shares a mount with `/tmp`, the job reaches it through the same folders as everyone else, and their modes are the same for all. So no one layout gives all three.

## Options

The losers were ruled out on paper.

| option | why not, or why |
| --- | --- |
| Mode 0711 | Any account can read the checkout. |
| That, with a secret name | Every compiler's command line shows the name in `/proc`. |
| A group that only jobs have | `su` and `setpriv --clear-groups` drop it. |
| Cover the folder with a mount outside the sandbox | A mount namespace that is older than the cover does not get it, and any account can make one. Each sandbox would also copy every neighbour's cover. |
| An access list, extended at each switch | That account gets in from outside too. |
| Always give a root job a second, open view | That view is a mount of its own, so every root job loses the third. |
| **That view, only for a job that switches** | Each job keeps the second, and whichever of the others it shows that it needs. |

The kernel already shows the reaper some calls of a job, for [fixed ports](fixed-ports.md). For a root job it now also shows `setuid`, `setreuid` and `setresuid`, unless they name only root.
The first such call never returns. The job starts again, with its checkout mounted in an open folder of its own, at the same path.

## Cost

Such a job runs twice up to its first switch, and then can't rename between `/tmp` and its checkout. That is so in a container on a hosted CI too. `apt-get` switches accounts, so it has the same effect.
The worker does not remember which jobs switch, since one change could then fail the next one's rename. Other jobs pay nothing, because the kernel's filter lets their calls through.
On a kernel without that filter, the checkout stays closed.
