# A mount that does not answer

**The worker asks each mount in a thread, and then stays out of those that are silent.** A job finds such a mount read-only, and waits in it as it would in a clone.

## The problem

A sealed job gets a copy of every mount, so its worker looked at each one, on its event loop. One dead file server froze every worker that mounted it. See [the bug](bugs/317-dead-mount-freezes-workers.md).

## The options

| Option | Outcome |
| --- | --- |
| Call it the machine's fault | Not enough by itself. One server that all machines mount would still stop the pool. It remains the answer when the worker's own settings lead into the mount. |
| Show the job an empty folder | Chosen only for tries, which must reach no socket, and for a mount that holds a hidden file. Any other job might skip the tests that need those files, and pass. |
| Plan the mounts in a namespace where the dead ones are covered | Not built. No search could then forget to ask, but only root can give one thread a mount namespace. |
| **Bind it read-only, with no look at it** | Chosen. `mount_setattr` needs no `statvfs`, as a remount does. If the mount comes back and the job fails, its build is lost, since it could not write there. |

Our wrong guess was that only the loop over the mount points had to change. A test with the mount in the home, in `/run` and behind links then hung in two more places. The reaper opened the home's links, and `os.fwalk` looked at their targets while the worker deleted the job's folders. So searches also run in a thread that the worker can leave behind, and a reaper that is stuck [is replaced](bugs/320-frozen-reaper-holds-the-queue.md).

## What it costs

Planning one job's mounts took 33 ms of CPU before and 26 ms after, as the best of 15 on a loaded machine with no remote mounts. That difference is noise. Each remote mount is asked twice for each job. The first job after a mount's death waits 5 s for it.

Only FUSE was tried. NFS and SMB were not, and nor was a mount inside a dead one, which bubblewrap itself may look at.
