# Where the test suite spends its time

The problem: on 32 idle cores, about 6,500 tests took 1,248 s with 12 pytest processes, called runners here. Set-up, lint and types took about 2 minutes before them, and the live trials came after. The goal was 12 minutes in all.

I had five cores of a busy machine, so the figures below are from samples, one run each. No test was deleted, and no limit, seed or workload changed.

## The roofline

| Resource | What I saw | Floor on 32 cores |
| --- | --- | --- |
| Runners' time | At most 12 × 1,248 = 15,000 s. Much of it is waiting for leases, timeouts and a forge's whole seconds. | 625 s with 24 runners |
| CPU | A forge's story keeps about 1.4 cores busy, and a simulation one. At one core a runner, the suite needs about 15,000 s. | About 470 s, by that estimate |
| Syncs | One took 1.8 ms, and the cores waited for the disk under 2% of the time. | None that matters |
| The longest test | 97 s | 97 s |

So the cap of 12 runners was the limit, and it left over half of the cores idle. It came with the first version of the script, for fear of the disk. I expected syncs to matter too, and they don't.
In the forge's stories, Python had 48% of the CPU, Gitea 26% and git 19%.

## Each change alone

| Change | Before | After |
| --- | --- | --- |
| Three runners for every four cores | 12 runners | 24, which at best halves the time |
| The package with lint and types, and the tools from PyPI, npm and the system, are set up side by side | 148 s | 76 s |
| A coordinator, and each process of a test, starts no threads for numpy. Each core had one, which spun at its start. | 0.50 s of CPU for the import, on five cores | 0.12 s |
| The tests' processes don't parse the bundle of authorities, which aiohttp does twice as it is imported | 0.30 s of CPU for the import | 0.18 s |
| A GitHub App's proof is signed once a minute. Each call as the App had parsed and checked the RSA key. | 48 ms a call on the leader's loop, and 60% of the sampled coordinators' CPU | 48 ms a minute |
| The search for a node's descendants reads one file for each process. `down` makes several such searches, and more runners mean more processes. | 41 ms among 444 processes | 11 ms |
| Gitea's update hook starts Gitea only for `refs/pull/`, the only refs that it judges. The benchmarks keep the whole hook. | 0.52 s of CPU for a push of two refs | 0.33 s |
| Each runner begins with an equal part of the long tests of every folder, and not only of the forge's. The longest go first. | Tests of 90 s could start last | Not measured, since it shows only in a whole run |

The third, fifth and sixth also help users. With the fourth, they cut six stories of the forge from 261 to 246 s of CPU. The three on the stand-in for GitHub went from 62 to 47 s, but the three on Gitea from 111 to 138 s, in a run that happened to play those three at once.

## What I left alone

- **One runner for each core.** The cores would be full, and tests of real processes have limits in real time. A quarter is left as slack.
- **Temporary files in memory.** Syncs cost little, and the tests of checkouts should meet a disk's file system.
- **Slower polling.** Asking Gitea for a status costs it 21 ms, so a waiting story keeps a third of a core busy. But a slower poll could miss a state that is soon over.
- **The live trials beside other tests.** They judge a gate's pace, so they still run alone.
- **Lazier imports.** `up` imports for 0.75 s and a coordinator for 1 s, of which about a quarter is the project's own modules. No one library is worth the change.

## The whole run

With 24 runners, the main part took 12.8 and 11.3 minutes on a machine that had other work, against 20 on an idle one before. With set-up, the second run took 12.3 minutes, and the live trials come on top. So the aim of 12 minutes is missed narrowly.

Those runs showed two faults of the harness. One fault of `bench` could wipe a disk that another was copying. And a nested pytest timed out after its tests had passed, probably while it deleted the temporary files of an earlier whole run.
