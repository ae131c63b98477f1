# Bursts of approvals, and costly ones

## The problem

A burst of 10,000 approvals over TLS was acknowledged at 0.3 of bare git's rate. A stack of 1,000 held up every other approval for 48 s, and 500 commits that nobody had pushed then held them up for 41 s.

A trace of the leader's processes showed why. Each batch of 500 was inspected on the leader's loop for 0.8 s, and only then pushed. A quarter of the leader's samples were waits for single reads from git.
The push took 1.2 s whatever its size, since the host walks the whole tree of 2 million files for a new holder of pins. Each batch also inspected all of a waiting stack again.

## The limit

Bare git fetches 500 commits with its checks, and pushes one ref that holds them: 380 to 440 a second on the quiet machine. `benchmarks/admission.py` times that before and after each load, and takes the quicker.
Git would do better with larger batches, so this is a yardstick and no bound. It also makes no TLS handshake. These machines' OpenSSL is set to prefer P-384, with which one costs the server 5 ms and the client 6. In a trial in memory, X25519 took 0.65 and 1.3 ms.
The gate follows its host's choice of ciphers, so the figures over TLS include that cost.

## On a quiet machine

Three runs of each commit, alternately, on 32 cores. The five benchmarks ran side by side, each on its own 3 to 9 cores. Standbys still passed on 500 approvals at a time.

| `python -m benchmarks.admission` | 3cb73294 | f42294d4 | Aim |
| --- | --- | --- | --- |
| `burst 500`, a second | 66, 83, 89 | 89, 90, 94 | |
| `burst 2000` | 94, 105, 100 | 126, 133, 153 | |
| `burst 10000` | 117, 148, 129 | 172, 171, 184 | |
| The same, over bare git | 0.26, 0.34, 0.30 | **0.45, 0.44, 0.43** | 0.6 |
| `burst 2000 --plain` | 151, 164, 189 | 229, 241, 252 | |
| `burst 10000 --plain` | 132, 177, 161 | 224, 224, 229 | |
| The same, over bare git | 0.34, 0.45, 0.42 | **0.54, 0.57, 0.52** | 0.6 |
| `busy`, a second, with about 1,500 builds running | 45, 72, 50 | 83, 96, 117 | 50 |
| `beside stack:1000`, the others' longest wait, s | 52, 48, 44 | 1.9, 1.9, 1.7 | 2 |
| The stack's own, s | 52, 48, 44 | 12, 12, 10 | |
| `beside unpushed:500`, after that stack, s | 49, 34, 41 | 1.6, 1.2, 1.5 | 2 |
| `refs`, the median wait with 200,000 refs, s | 2.0, 1.9, 2.3 | 2.1, 2.2, 2.0 | |
| With `receive.hideRefs` | 0.90, 0.99, 0.92 | 0.96, 0.86, 0.90 | 1.5 |
| Bare git, with it | 0.84, 0.96, 0.89 | 0.97, 0.78, 0.86 | |

In `busy` the fake workers fill their nine cores, and the leader's thread uses only 0.3 of one. On a loop with 20 ms of other work in each pass, both commits took about 90 a second, where 0.6.0 was measured at 8. That gain came from deleting debts.
On both commits, 409 was the answer to 3 to 5% of the stack, whose children had come first, and to 8 to 11% of `busy`, which sends its stacks in no order.

## Where the time goes

Seconds, from `--phases`, in the first of those runs. A typical wait is the mean of the middle fifth.

| Phase | What it is | One alone | Typical, of 10,000 over TLS | Their slowest 1% | Typical, beside the stack | Its slowest |
| --- | --- | --- | --- | --- | --- | --- |
| Reaching admission | Handshakes, and waiting in line | 0.00 | 30.5 | 55.4 | 0.01 | 0.07 |
| Waiting to fetch | Waiting for the last fetch | 0.00 | 0.2 | 0.1 | 0.00 | 0.23 |
| Fetching | Git computes and sends | 0.04 | 1.0 | 0.2 | 0.09 | 0.26 |
| Surveying, and waiting for a batch | Computing, and waiting for the last push | 0.00 | 2.8 | 0.7 | 0.50 | 0.67 |
| Checking | Reads of the store, and one run of git | 0.03 | 0.7 | 0.2 | 0.08 | 0.20 |
| Pinning | The host computes | 0.08 | 1.1 | 0.8 | 0.20 | 0.35 |
| Storing and replying | The store's synced write | 0.02 | 0.3 | 0.1 | 0.14 | 0.15 |

Half of the burst was acknowledged after 37 s, 99% after 57 s and all after 58 s. The nine cores computed for 53% of that time: git and the leader's other children 81 s, the standbys 68, the senders 60, the leader 33 and the store 33. By the cost of one, handshakes were about 120 s of those 275.
Everything is sent over loopback, which counts as computing. The disk was not timed apart, and the last phase bounds the store's part of it.

The last ones were last because they stood in a standby's line. Once the leader's own callers were served, only the 1,000 that the standbys passed on were under way. At about 5 s each, that is 200 a second.

## What each change gained

Each row takes one change out of 5ddfa8c5. These are single runs on five cores of a machine at a load of 26 to 40.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| Surveys leave the leader's loop | `burst 3000 --plain`, a second | 215 | 299 |
| | The leader's CPU, s | 7.1 | 3.7 |
| The next batch is surveyed while the last is pinned | `burst 3000 --plain` | 242 | 299 |
| Batches of 1,000, in place of 500 | `burst 3000 --plain` | 302 | 299 |
| A standby passes on 1,000, in place of 500 | `burst 2000 --plain` | 243 | 265 |
| | `burst 10000 --plain` | 218, or 0.76 of bare git | 303, or 1.03 |
| | `burst 10000` over TLS, an hour apart | 168, or 0.51 | 144, or 0.45 |
| Light changes pass a stack | `beside stack:1000`, the others' longest wait, s | 13.3 | 1.7 |
| A stack's top holds its pins | The same | 2.1 | 1.7 |
| A tag names each commit once | The same | 2.1 | 1.7 |
| | Git's CPU, s | 30 | 21 |

Larger batches gained nothing there. They were kept for a host that limits pushes, where a batch's size is the rate, and that was not measured.
Passing on 1,000 also ended the fall in throughput from 2,000 to 10,000 without TLS. Over TLS, five cores are full either way, and it adds 1,000 handshakes. It was not run on the quiet machine, where the lines were the limit.
Bare git is slower on a busy machine and with more refs, so these ratios flatter the gate. At 3,000, with fewer refs, it reached 0.57.

## Decisions

**A survey is made ahead, and trusted only on its base.** What a commit edits depends on the commit and its base alone. The batch works out both again under its lock, and surveys anew if main has moved. So looking ahead decides nothing, and any fault in it is met again in the batch.

**Up to eight small changes are still read on the loop.** That takes about a millisecond each. A process for them would cost every quiet gate its memory, or each approval a start. A very large change gets a process of its own.

**Light changes pass heavy ones, and no child passes its parent.** Taking the lightest first would starve a branch of three commits in a flood of single ones. To cut batches by time alone would still leave others behind the whole stack.

**A refused fetch of many commits asks for the host's refs.** Those that a ref points to are fetched at once. The rest may be inside a branch, so they are still asked for, in two slots of their own. Slots for repeats alone would leave a good commit waiting behind the bad ones of its batch.

**Excess is refused before it costs anything.** A request used to wait until its 80 s ran out, perhaps in the middle of its batch. It now gets a place within 30 s, or 503 with `Retry-After`. Orders have their own line at a standby, so no withdrawal waits behind a burst.
The client also stopped waking each late request twice a second to ask whether its coordinator lives.

## Wrong guesses

- **Slots of their own seemed enough for unpushed commits.** After a stack, each failed fetch took half a second of CPU, and their refusals 95 s. Git reads every tag at each command, and the stack's pins held 21 MB. With each commit named once in a tag, the same case took 12 s, and git's CPU fell from 313 s to 22.
- **500 forwarded approvals seemed enough,** since they fill a batch. But three batches are under way at once.
- **A stack sent on four connections at once** seemed to be taken quickly, in one run, because 264 parents came after their children and were refused. The benchmark now sends them 3 ms apart.

## Builds started with 2,000 ahead

`python -m benchmarks.dispatch --undeclared`, in builds a second, on six cores of the quiet machine. Its host was busy in the later runs.

| Step | 3cb73294 | ef1d9c67 |
| --- | --- | --- |
| A chain that was never merged, every fifth built | 65, 60, 29 | 92, 75, 70 |
| Every change behind it | 278, 265, 126 | 359, 290, 300 |
| A burst of prefixes | 564, 572, 374 | 551, 458, 426 |
| Scouts of eight | 177, 194, 93 | 192, 162, 141 |
| The thin chain, rebuilt | 369, 352, 294 | 399, 320, 345 |
| The deepest build under a cold leader, s | 8.4, 8.8, 9.3 | 5.5, 7.9, 6.1 |

**Only the burst of prefixes meets the aim of 400, as it did before.** The gain is in first merges.

| Change, timed alone on a busy machine | Measure | Before | After |
| --- | --- | --- | --- |
| The trees of 32 changes are read a level at a time, and one comparison also looks for attribute files | 2,000 first merges, s | 5.0, 5.2 | 3.3, 3.2 |
| The leader reads the commits of its plans together | Its CPU for a cold chain of 2,000, s | 1.5, 1.8 | 0.86, 0.86 |
| A thread writes the objects. It lost. | 2,000 first merges, s | 3.0 to 3.2 | 3.6 to 3.8 |

[An earlier trial](sidecars.md#what-still-misses) of reading together gained nothing. It left each change's trees compared twice.

## What stands in the way

- **Builds.** A chain's merges are in series, in one process, which is busy for three quarters of each step's time. With every fifth built, 400 builds are 2,000 merges. Rebuilt, those take 0.7 s, of which half is the writing of 2,650 files. The first time, 436 also go to git at 2 ms each, and comparing the changes' trees takes 1 s.
  Both of those could be spread over processes, with many files in one merge by git. That was not built, since only a flood or a leader that has not rehearsed meets it.
- **Handshakes.** The aim of 0.6 over TLS is missed. Each open request has its own connection, from a standby too. The leader's 3,300 callers and 2,000 forwarded connections need 27 s of its thread here, and the approvals 13 s, which allows 250 a second. Forwarding many approvals on one connection would save 10 s. It needs a new message between coordinators, with replies in any order.
- **A burst of 500** is mostly the wait for its handshakes, and then for one fetch and one push.
- **The command line** starts in 0.35 s of CPU, or 0.1 s for `--help`. Importing aiohttp is half of that. It was left alone.
  In one run of `benchmarks/latency.py` with 1,000 queued, that start was most of each ordinary command's 0.4 to 0.55 s. `up` took 1.5 s, `audit` 1.1 s, a page 0.7 s at most, and the slowest request 0.14 s.

## Bundles

A standby now passes on its first 16 approvals as before, and gathers any more for 0.1 s into bundles of up to 200. A bundle is one request, whose answers come back in any order. Each approval keeps its own token and goes through the same handler as one that comes alone.
The leader learns that a sender has given up only from the end of its connection. So a standby that gives up on one approval ends its whole bundle, and the others get 503. A WebSocket would have saved the 0.1 s, but that end would then cost every approval under way.

Three runs of `burst 10000` for each commit, alternately, on nine cores of a quiet machine:

| | c4126992 | 5e2cbb6b |
| --- | --- | --- |
| Approvals a second | 164, 171, 220 | 223, 212, 250 |
| Over bare git | 0.38, 0.46, 0.44 | **0.50, 0.54, 0.52** |
| Refusals with `Retry-After` | 2,103, 1,615, 0 | None |
| The leader's CPU, s | 42, 41, 32 | 31, 32, 26 |
| The standbys' CPU, s | 84, 73, 51 | 48, 55, 42 |

The later commit also passes on 2,000 at once, in place of 1,000. In one run each on a busy machine, bundles alone gave 0.58, and with that 0.63.
**The aim of 0.6 is still missed.** In the second of those, a typical approval spent 23 of its 28 s before admission. What remains is the 10,000 callers' own handshakes, of which a third are on the leader's thread.

Nothing was changed for builds with 2,000 ahead. In a new profile of the merging process, comparing trees took 35%, git's merges and learning from them 30%, joining trees 18% and writing them 14%. No one part would give the factor of five that a new chain lacks.
