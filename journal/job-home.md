# A home whose changes end with the job

The gate's git, ssh and Python read the account's home, and jobs could write it. [A list of protected names](isolation.md) kept missing some.

| option | outcome |
| --- | --- |
| A longer list, with an empty file to reserve each missing name | Not built. It can't be complete, and an empty `~/.bash_profile` would switch off `~/.profile`. |
| Another `HOME` for jobs | Not built. Tools would lose their settings and installations, and the real home would stay writable by its path. |
| A new folder, with an overlay of each folder and a copy of each file | Built first. Every folder was a mount point, so `rm -r ~/venv` failed, and a tester saw a home of 1,200 entries add 3 s to each job. It stays for what one overlay can't do: hiding git's `.git-credentials.lock`, which appears at each fetch, and an ordinary user's folder with a mount in it. |
| **One overlay on the home** | Chosen. |

Caches are the list now, and a missing entry costs time and not safety. Each is a mount of its own, so a tool that hard-links from `~/.cache` into the checkout must copy.
No way was found around that: the only path to the real folder on the checkout's mount leads through the home that covers it.

What a job writes in its home goes to the worker's disk, since a toolchain can take gigabytes. At first the copies of `/usr` and the like went there too. On a busy host, deleting their folders then took 72 ms a job,
against 26 ms with those back in memory. [What a job costs](job-costs.md) has the figures from an idle one.
