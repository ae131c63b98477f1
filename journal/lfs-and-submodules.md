# The leader fetches LFS content and submodules, when a worker asks

## Problem

Jobs got pointers and empty directories, so that content landed untested. The URLs come from the change under test, and the credentials from the operator.

## Options

The losers were ruled out on paper.

| option | why not, or why |
| --- | --- |
| Each worker runs `git lfs pull` and `git submodule update` | Every machine needs a credential beside untrusted jobs, and a route to the servers. 250 machines would fetch at once. The exit status does not say whether the content or the server is missing. |
| The leader resolves everything before it dispatches | It reads every tree for pointers, also in repositories that have none, and a slow server holds up dispatch. |
| **A worker asks for what it lacks, through its cell** | A repository with neither pays nothing. Credentials stay on coordinators, and the leader reads the server's own answer. |

Content is kept by URL as well as by hash. By hash alone, a change that misspelt a URL would pass on what the right URL had given, and break every developer's clone.

## Filling files without git-lfs

The index must hold a pointer's id with the real file's size and time, or `git status` shows the file as edited. `assume-unchanged` would hide a job's real
edits. A filter in Python would run as the job's account, which may not reach the worker's interpreter. So git writes the files through a line of shell.

That costs a process for each file. With 1,000 small files, on a busy machine, once: 5.9 s from an empty cache, 2.9 s from a full one, 1.0 s for the next checkout,
in which git hashes those written in its last second, and 0.02 s after that. A first checkout of 100,000 LFS files would take about five minutes.

## Whose fault

"Not found" fails the change, and silence or a 5xx blames nobody. Two answers were less plain.

- A 401 from a host that the operator named means an expired token, so it blames nobody. From any other host it fails the change, as hosts answer so for a repository that does not exist.
- A host with no name in the DNS first counted as down. One typo would then have stopped the queue for good. It now fails the change, if the name server says
  that there is no such name and the operator has not named the host. A host that exists and never answers still holds the head, as a named stall.

A test found that `ext::COMMAND` was read as the SSH host `ext`, and tried over HTTPS. No command ran. That form is now refused before any connection.

On Gitea 1.25 with git-lfs 3.3, with private repositories, a change with unpushed LFS content failed in 1.8 s, one with an unpushed submodule commit in 2.7 s, and one
with a misspelt submodule URL in 4.6 s. A job's own `git lfs pull` and `git submodule update --init` found nothing to do. LFS over SSH was tried only against a stand-in.

## What a second reading found

With the origin's login in `~/.netrc` or in an `insteadOf` rule, git worked and the first LFS file stalled the queue. `git credential` reads neither, and git-lfs reads both.
The gate now does too, for trusted hosts only.

That stall was hard to see, since `status` said that the gate was merging. Trouble with a host that main needs is now a pause once it has lasted 5 s, but only while the first
change is losing builds. Pausing at any such trouble would be simpler, and would raise an alarm while changes that need no new content go on landing. That was argued, not built.
