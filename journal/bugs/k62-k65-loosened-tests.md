# Tests that were loosened, that pass by their seeds, or that skip

**Found by** the project's own notes, and listed by an outside review. An independent, model-run checker, who wrote none of these tests, made the judgments. The figures are of 5058e93 and the commits just before it.

**Cause.** A test that a change broke was changed along with it, and nobody else looked.

## Loosened tests

| Test | Judgment |
| --- | --- |
| A failed change has two tries, and then up to five on either base (fc7c02e, 75f171f) | The count pinned no promise, and a verdict's proof now needs more than two. The base was too loose, since any but the first would do. It must now be the first main or the landing of the change ahead. |
| A pass on a newer base lands nothing that failed in a void build (6c6a9d5) | The fix of that bug restored it word for word. Its opposite is gone, and the check has its entry in `tests/mutations`. |
| The flake rate after a failover (4d16162) | The successor is stricter. It allows 2% from an undisturbed leader at the same moment, where the old test allowed 20% from an earlier one. It once allowed 1%, which seed 3 now misses with 1.4%. |
| [Ten assertions from before 8961444](../chaotic-tests.md#the-assertions-from-before-8961444) | All ten are back in `tests/policy/test_shortfalls.py`, and the policy failed each. One has since been fixed. The others are strict expected failures, which pin no promise. The one that pins a wait has the allowance for a proof that the others got, and takes 6.9 runs against 5. |

## Tests that passed by their seeds

A day without flakes draws nothing from its seed, so for neighbours and hangs each approval was moved by up to 0.4 of the gap between two.
The bounds are today's, which allow for a verdict's proof. Every day failed only changes that deserved it.

| Test | Days that pass | Range | Bound | Judgment |
| --- | --- | --- | --- | --- |
| Blind blame | 12 of 12 | 1.1 to 1.6 times `wide` | 3.5 | Sound |
| Paranoid blame | 12 of 12 | 0.9 to 2.5 times `wide` | 3.5 | Sound |
| Neighbours | 20 of 20 | 3.0 to 3.9 runs | 4.5 | Sound |
| A hang | 5 of 5 | 111 to 114 minutes | 120 | Sound |
| A hang, with the hour scaled | 5 of 5 | 2.1 to 2.4 runs | 2.5 | Sound, with little room |
| A landed test that fails half the time | 36 of 36 | 1.9 to 4.4 runs, and nobody fails | 6 | Sound in its wait and verdicts. Its share of carried changes was not varied. |
| The nameless day | 5 of 12 | 4.7 to 17.8 runs | 5.5 | **It passes by its seed.** That was a bug, which [is fixed](new-nameless-day-falls-behind.md). |

## The relaxed checker

These were judged by reading each commit, today's check, and its doctored records in `tests/verification/test_mutations.py`.

| Check | Judgment |
| --- | --- |
| `merged_once` (bad3952) | The old check was wrong: merging a commit that main already has brings nothing. A landing after the outside merge is still a breach, and has its doctored record. |
| `stalls_show` (3435642) | The old check was wrong: it counted time at second place as time at the front. The limit is unchanged. |
| `refused_push` (d722c0d) | The check is unchanged, and the refusal only got longer. |
| `job_base` (8d86567, 94b6146) | The old check forbade the bases that controls and scouts need. The new one is looser, since it does not look inside a base that the gate made. `tests/coordinator/test_diffs.py` does, on real git. |
| `no_crawl` (3084d1b) | It became stricter: a denied pause no longer excuses all that follows. The minute that it excuses is the documented wait for LFS content. |
| The admin keeps a fix in front (fb5d7d0) | The trial was wrong: it left a red main with its fix in second place, where the gate must wait. No check changed. |
| The referee keeps a shard's first outcome (ef9aad1) | As strict. Each outcome is checked against its worker as it is stored, and a pass now needs every stored outcome to be one. |
| Seed 5007 | The last reading races a landing only if the queue has not drained in time. That adds false breaches to a run that is already late, and hides none. It is left as it is. |

## Silent skips

With `CI` set, `tests/conftest.py` fails every skipped test, unless its reason is that only root can run it. `scripts/setup.sh` now installs ssh, a C compiler, make and pkill too, and only warns of what it can't install.
The lists of removed safety checks are still written by hand.

**Tests.** `tests/test_skips.py` and `tests/policy/test_shortfalls.py`.

**Cost.** The suite has about a minute more of serial test time. The product is unchanged.
