# When a side build harms its neighbours

**The leader stops a host's side builds when another build is lost or times out there, and a loss beside one blames nobody.** The host takes no side build until the queue has left it for 10 s, or for an hour at most.

## The problem

A side build gave way only for want of workers. But it also shares its host's disks, memory and processes. See [the bug](bugs/318-side-build-fills-its-machine.md).

## The options

Only the chosen one was built.

| Option | Outcome |
| --- | --- |
| Give each side build limits of its own | That needs control groups and disk quotas, which an ordinary account or a container lacks. |
| Count no failure beside a side build | It needs no sign of a shortage. But each broken change fails many builds, and each of those would stop the tries around it. |
| Stop side builds only if a loss names a shortage | A full disk shows as a failed fetch, checkout or start, in the words of git or bubblewrap. No list of those is complete. |
| **Stop them at any loss or timeout that is not a server's fault** | Chosen. Losses are rare, so the leader need not know their cause. The worker makes a loss of each failure that a shortage may explain. |

The kernel does not count the forks that an account's limit refuses. So the worker goes by three signs: the job's own words, its control groups' counts, and whether others hold over half of the account's limit. A false sign costs one more build, which runs alone.

A leader can't see whether another gate's job is a side build. So if a machine loses a tree's third or later build beside such a job, the next runs alone, and the other gate then gives way.

## What it costs

- Each stop counts as one of a side build's three losses, so one that keeps filling its machine ends. A harmless one can end so too, if it meets three losses of others.
- From a tree's third build on, a loss that the worker lays on the tree counts all the same. An unbuildable change would otherwise go round a large pool, and stop every side build in it.
- The search for those words takes 2 ms for each MB of output. One regular expression, which we tried first, took 16 ms.
