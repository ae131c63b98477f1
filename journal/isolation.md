# Isolating a job while leaving the machine as it is

**Partly superseded** by [sealed-jobs](sealed-jobs.md). The sandbox still hides these things. A sealed job no longer shares the machine's network or its files.

## The problem

Under `up`, a job could read the admin token and the origin's password, write the store and the cache, and push to the origin.
With `--job-user` it could still write a neighbour's checkout. Yet jobs keep caches and tools all over the machine, so the
sandbox has to take a few things away from everything, and can't start from nothing.

## The tool

| option | outcome |
| --- | --- |
| Landlock | Not built. It only grants. Hiding one folder means granting each sibling of each of its parents, and then no file can be made in `$HOME` or `/tmp`. |
| An account for each worker | Not built. It needs root. |
| bubblewrap | Chosen. It binds the whole machine, and then covers single paths. |

A job starts in 13 to 17 ms, against 2 to 3 ms without it (`benchmarks/job_start.py` in commit 332c2bb, busy host). Building the mounts in Python takes 1 ms of that.
With the paths of other running gates to hide as well, one run took 20 ms. How starts contend in the kernel when hundreds happen at once
was not measured.

## What a first list of paths misses

| hole | what closes it |
| --- | --- |
| A job renames a parent of the origin. The next job's mount then covers nothing. | Each parent is made a mount point, which can't be renamed. They are mounted deepest first, so that the top one covers the rest and hard links between them still work. |
| When the machine replaces a file, the kernel drops the mount on it in every namespace. Git's `store` helper does that at each fetch. | That file's folder is rebuilt from its other entries. Everything else is hidden by its folder where it has one. |
| A job creates `~/.gitconfig` with a `core.sshCommand`, and the coordinator runs it a second later. | The worker creates the empty file first, and hides it. |
| A job writes `~/.local/bin/git`. On a running gate, that copy read the admin token within two seconds, as root and as an ordinary user. | The folders on `PATH`, Python, git's installation, `/usr` and `/etc` are read-only. Fixing each program's path at start would last only until the next restart. The price is that a job can't run `apt-get install`, and about 5 ms of CPU a start (25 to 30 ms, at a load of 75). |
| `cluster.json` of another gate on the same repository | Each role lists its paths in a locked file, which every worker of the account reads. Unlocked lists are dropped: kept for good, they would add a mount for every gate that ever ran. |
| Writing `cgroup.kill` or `cgroup.freeze` | Found by accident, when runc in a root job made control groups on the host. They are now read-only. |
| bubblewrap fails with status 1, like a failed test | The job's shell first writes a byte to the reaper. Without that byte the build is lost, and nobody is blamed. |

The second row bit the worker itself first. Each worker replaced one shared file of git settings at its start, and a neighbour that was
mounting it refused to start. The folder is mounted now.

Bubblewrap makes the missing parents of a bind with mode 0700. So under `--job-user` a job could use its checkout only by relative paths, and
`git status` failed. No test had run git as that account. Those parents are now made with `--dir`.

Bubblewrap also makes a mount point that is missing. So one gate's job could bring back another gate's files, empty, while they were being deleted,
and `demo` ended with "Directory not empty". Every role under `up` now declares the gate's one folder, and not its files.
A neighbour's folder that was renamed just as a sandbox was set up still stopped a worker, or lost a build: 37 of 221 starts, beside a process that renamed
one every 6 ms. Such a path is now skipped, as it would have been a moment earlier, and none of 116 failed.

Showing a read-only `~/.gitconfig` would break the common `git config --global user.email`. So git's variables point at a copy and
at a private file. The price is that a test which sets its own `HOME` to get its own git settings must also unset `GIT_CONFIG_GLOBAL`.

## The bundled git server

It has no accounts, and a job shares the network. A password would change the address that people and scripts already push to, and
would end up in a clone's `.git/config`, where a job reads it. A network namespace would cut jobs off from the machine's services.
So the server looks up the process at the other end of a push, and accepts it only in its own PID namespace. That takes 11 ms with
600 processes on the host. A client that has already closed its end is refused, since nothing can be shown about it.

## Containers

| tried inside a job | result |
| --- | --- |
| Rootless Podman 4.3 | Fails to set up its user namespace. Under `unshare -Urm` it imports an image, and then fails on control groups, or with crun on this host's hybrid ones. |
| runc with a rootless bundle | Works as an ordinary user. Fails as root. |
| A nested bubblewrap on an unpacked image | Works as both. This is the first recipe. |
| A Podman service outside, with a plain `run --rm` | The container still ran 8 s after its build was cancelled. |
| The same, with a watcher on standard input | Gone after 0.1 s. This is the second recipe. No Docker engine was at hand. |

## Isolation changed verdicts

The first design asked what a job could reach, and never whether a job still did the same. `tests/worker/test_like_a_shell.py` now runs real tools both ways and compares their output.

| difference | options | chosen |
| --- | --- | --- |
| Every job had the same process ids, so `/tmp/results.$$` collided and a broken change landed. | A private `/tmp` misses `~/.cache` and `/dev/shm`. No process namespace lets a job signal the gate. A random first id collides once in 32,768 on some machines. | Each sandbox counts from an id that follows from its own id on the machine. |
| A rename from `/tmp` into the checkout failed. So did one from `/tmp` to a cache, because parents were mounts too. | A `TMPDIR` beside the checkout misses `/tmp` by name, and links from a cache. Hiding the gate's files one by one shows `cluster.json` whenever it is replaced. | The checkout moves out of the hidden folder while its job runs. Parents are pinned in a second view that the job never sees. |
| Hidden and protected paths were read-only. | | Hidden ones are empty and the job's own. Protected ones are an overlay in memory. |
| `GIT_CONFIG_GLOBAL` overrode a test's own `HOME`. | A private file on `~/.gitconfig` can't be renamed over, which is how git writes. | A symbolic link is mounted there, and git follows it. |

The options that lost were argued, not built. Bubblewrap can't set ids or mount a link, so a child of the reaper now joins its namespaces and makes all the mounts.

Two mistakes were caught on the way. Asked for a capability that the worker lacked, bubblewrap silently left a root job every capability, and the test that unmounts a secret
noticed. And a folder for port claims was first put among the lists of private paths, where it crashed every older worker on the machine.

## The cost of a start

A thousand jobs restart in 7 s, against 2 s without isolation. The guess was bubblewrap, which reads the mount table again for each bind. Making the mounts directly did not cure it.
These are medians on three cores of a host at a load of 25 to 60, so only the ratios mean much.

| as root | before | now |
| --- | --- | --- |
| One job: to its first output, and CPU time | 36 ms, 33 ms | 50 ms, 47 ms |
| 100 at once | 2.8 s, 54 ms | 2.4 s, 57 ms |
| 100 at once, with `--job-user` | 1.4 s, 28 ms | 2.0 s, 45 ms |

The mounts themselves take 8 ms, half of it for overlays, and listing them takes about 6 ms. The rest was not split up: it includes bubblewrap and three forks of the reaper.
The thousand were not measured again. Preparing the next sandbox while a job runs would take the cost out of a restart, but its list of hidden paths would be stale.

## Asking git and ssh

Git lists only the includes whose condition holds where it runs, and the gate's repository may meet another. So each included file is listed by itself, whatever its condition.
`ssh -G` gives the keys for one host, and with `-v` the files that it read, but it prints `%d` and `%h` unexpanded. It does expand `UserKnownHostsFile`, so each such name is passed through that setting.

A later trial planted about 25 credentials in one home, and a job read nine. Four were in variables, as in the common helper `!echo password=$PUSH_TOKEN`. Two were behind a script's own
script or an interpreter, one was in `$NETRC`, and one behind a link in a hidden folder. Those eight are now hidden. The ninth is a file that a helper finds after a `cd`.
Withholding every variable that a helper names would take `$HOME` and `$LANG` too, so a variable must follow `password=` or be named like a secret.

## Ninety-four commands, both ways

Each ran in a plain clone and in a job, as root. `git pull` on main failed for want of an upstream, and `core.filemode` was unset. Both are mended. These still differ:

| command | why |
| --- | --- |
| `git symbolic-ref HEAD`, and `@{u}` on `HEAD` | `HEAD` is detached, as in most CI systems. |
| `mknod`, a raw socket, a mount namespace without a user namespace | Root's capabilities are dropped on purpose. |
| Deleting or renaming over `~/.ssh`, `~/.netrc` or `~/.bashrc`, renaming into `~/.ssh`, and a hard link from `/usr` or Python's folder | Each is a mount. |
| `bwrap --ro-bind / /` | It can't remount the link that stands for `~/.gitconfig`. Without that link, `git config --global` would fail. |
| `statvfs` on every mount in the table | The mounts that pin folders are covered, and still listed. `df` copes. |
