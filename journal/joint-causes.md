# Choosing causes as a set

**Superseded** by [hunts](hunts.md). This is the policy that weighed blame over the whole queue, which is kept in `experiments/whole_queue_blame/`.

The problem: 0.2.0 explained each test's failures by one cause at a time. On hard days one test often has several culprits: a codemod's changes, or every compile
error in a job that names none. Traces showed innocent changes left out of the chain, and culprits left in it.

The figures are simulated, on seeds that I tuned on, as multiples of the floor's p99.

## One cause at a time

I first kept that way, on the new table of [coverage](coverage.md): take the best cause, strike off what it explains, and repeat. It is in
[experiments](../experiments/README.md), as `one-cause-at-a-time.patch`. On `hard` seed 2 its versions gave 1.63, or did not finish. It lost for two reasons.

- A bystander that is in every failed build explains more than either of two real culprits, so it is taken first. Nothing later removes it.
- One defect's failures were split among several causes, which changed from round to round. Each change cancelled builds.

## A set at once

Each hypothesis costs its prior and the silence of the builds that hold it. Each failure gains from the best hypothesis that has it. That is the problem of facility
location, and a greedy start with up to 24 swaps solves it well enough. A culprit's chance comes from comparing the sets that could replace it.

What failed on the way:

| Mistake | What it did | Now |
| --- | --- | --- |
| A build's silence was charged once for each failure. | A defect with many failures was refuted by its own count. | It is charged once a build. |
| The gain of a failure followed how well its time fitted each pattern. | One defect split into several patterns. | The gain is flat across patterns that fit. |
| Every build counted a little silence before the defect's time. | Hundreds of young builds added up to an alibi for the real culprit. | Silence counts only once it is less likely than 0.7. |
| Every failure without a cause raised the flake rate. | A higher rate left more failures without a cause. 0.2.0's first version had [the same loop](scouts-in-context.md). | One test's share of the rate is capped. |

When accused changes keep passing, or others keep failing, the rule of a plain queue takes over until landings have restored the trust. With nameless failures that also
move between shards, short days then finish at 2.3 to 3.9 times the floor. That is progress, but far from the ideal.

## Blame in place

Only 12 changes of a case are tried with partners. When the real pair is not among them, one of the 12 gets the blame of all, and is left out wrongly.
`experiments/blame-in-place.patch`, at b0d463b, adds the hypothesis that a change fails where it stands, with an unknown partner, and probes such a stretch at even steps. It also caps the flake counts further.

| `hard`, seeds 11-32 | Days with an outage or a red main (18) | The others (4) | Not finished in 120 s |
| --- | --- | --- | --- |
| Without it | 1.24 | 1.79 | 4 |
| With it | 1.18 | 1.85 | 2 |

It fails two tests, and I took it apart to see why. With the new hypothesis, a new leader cancels 667 chain builds where the old one would have cancelled 488.
With the caps, a landed test that fails half the time holds the queue for over six runs. Both are real costs, so the patch stayed out. The hypothesis and the probes [landed later](late-breaks.md), without the caps.

## What is left

- Two neighbours can still swap places as the suspect in every round. I think that `FuturePlanner` shares a cause's chance out wrongly after a change whose outcome is known, but I have not shown it.
- A break that a later change mends, and a pair of close neighbours, are sometimes placed late.
- Inference takes 57% of a large day's processor time, mostly in choosing sets. A case is solved again whenever news of it arrives, and a limit on that rate is the next thing to try.
