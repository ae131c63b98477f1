# A newcomer and the manual

Can a team gate a real project from the manual alone? An independent, model-run tester tried it on 0.7.0, at `b87538bb`. It read only the README, `docs/` and what the program printed, and looked at the code only afterwards.

It succeeded, with three stops and two guesses. The worst fault was one that stopped nothing: the production layout lost every webhook, and only Gitea's log said so.

## What was set up

The project was toolz 1.2.0 from PyPI, with 193 pytest tests that take 2 s, in Gitea 1.25.5. Everything ran on one busy machine, on loopback. Gitea was set up through its API, so the manual's names for its menus were not checked. Nor were systemd, SSH, separate accounts, sign-in or the dashboard in a browser.

| Step | Result |
| --- | --- |
| The quick start | The install took 46 s, `up` 9 s, and the first change merged 10 s after its approval. |
| Gitea, on that gate | The first pull request paused the gate. It merged once `repo.url` had the gate's login. |
| Three coordinators, three store members, three cells, TLS, two machines of two workers, two shards | It served at the first attempt. |
| A broken pull request | It failed after 31 s. The comment, `show` and `logs` all named the right test, and the pull request behind it merged. |
| `tollgate try` and `/try` | Both named that test. |
| A test that fails three times in ten | `flakes` listed it. In quarantine it failed two of four runs, and all four changes merged. |
| SIGKILL of the leader, as a change was landing | Another coordinator took over, and all four changes merged. |
| The loss of all three store directories, and a restore | Four merges, a queued change and a pause came back from the origin. The audit found all five promises kept. |

The quick start needs the README's first 250 words. The path to a first pull request, as the README lays it out, is about 5,700: the README, the tutorial, concepts, deployment, jobs and Gitea.

## Where the manual failed

| What happened | What was mended |
| --- | --- |
| **Silent.** Gitea did not trust the CA that `init` makes, and logged 70 failed deliveries. `connect`, `check` and `status` reported nothing, and pull requests merged by polling. | The Gitea page has a section on checking the webhook. With the CA in Gitea's `SSL_CERT_DIR`, deliveries succeeded. |
| **Silent.** The webhook and every link name the first coordinator, which was the one killed. | That section says so, and advises a load balancer. No balancer was tested. |
| **Stop.** The quick start saves the user's own login in `repo.url`. The Gitea page then had main protected against that login, and did not say to change it. Deployment said that the origin can't be changed. | Connecting a running gate is a list of steps, which ends in a merge on a fresh gate. Both ways to connect now run `check`, which finds this. |
| **Stop.** After the loss of the whole store, `store restore` was refused, since the steps never started new members with `--init`. The error gave the remedy. | The first step says so. A last step says to ask again for pull requests that were approved during the outage. |
| **Stop.** A bare `tollgate audit`, as the concepts page names it, asks for an origin. | The page links the audit's reference. |
| **Guess.** The steps for several machines never led to a forge, and the Gitea page gave only `up` as the way to apply its table. | Each page leads to the other, and the steps cover both layouts. |
| **Guess.** No page said how to give the nodes other ports. `init --help` did. | Deployment says it. |
| **Misled.** The example gave `--shards 4` to `make test`, which runs the whole suite four times. | The example has one shard, and says when to raise that. |
| **Misled.** A failed pull request links to a log that needs a token, and nothing told the operator to hand one out. | The Gitea page and the page on pull requests say so. |
| **Misled.** On a new gate, `check` prints that a gate "pauses until these jobs say sealed = true or false". | Deployment says when each reminder matters. |

## What the program could say better

These were reported, and were not changed as part of this test.

- `gitea connect` reports success when the gate can't push to main, and when Gitea won't trust the gate's certificate.
- `up`, `init` and `check` each print about 110 words on locks and diffs, which a plain pytest job does not need. They are the first and last things that a new user sees.
- The verdict warned that "no control can run a test that this change adds", though the change added no test. The comment says how to queue the change again, and not to fix it.
- `show` cited two controls that its table of builds left out.
- With three cells, `init` writes the third below the comment that introduces the store members.

## What was hard to read

The page on pull requests is clear for its first three sections. Most of the remainder covers rare cases of stacks, merges by hand and outages, and the tester could not follow it at one reading. It needed none of that, and left it as it is.
