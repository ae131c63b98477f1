# The seeded simulation on new seeds

`python -m tests.simulation --first N --seeds 2000` takes about ten minutes of processor time for each policy, on a loaded machine.

| Commit | Seeds from | Runs | Failed | Cause |
| --- | --- | --- | --- | --- |
| 53d508d | 3000000 | 2,000 for each of four policies | 8 | Four landed a change on too narrow a diff, and pass since debts replaced companions. In four, the referee let a child still cover a parent that had landed and been rewound. |
| b846695 | 4000000 | 1,000 for each of four | 1 | [A change that kept taking one machine down](bugs/new-deadly-change-on-one-machine.md) |
| 376eba0 | 6000000 | 2,000 for each of the three real ones | 2 | Seed 6001305, under `wide` and `classic` |
| ce28cbd | 7000000 | 2,000 for each of four | 1 | The referee crashed on a failed build whose shards came from two offers, in seed 7001372 under `hostile`. It now reads the tree from either, and the seed passes. |
| 238965e | 8000000 | 2,000 for each of four | 0 | |
| 5422d8fc | 880000 | 9,000, of six kinds | 3 | [A policy's build of bare main served as a witness](bugs/new-witness-from-a-policy.md) |
| adc16ec7 | 890000 | 9,200, of six kinds | 1 | [A build that started twice](bugs/new-build-starts-twice.md) |
| b191ec58 | 910000 | 14,000, of six kinds | 0 | |
| 817de996 | 920000 | 14,000, of six kinds | 0 | |

Seed 6001305 was a fault of the model. Main is rewound past the parent of a queued change, and the model of the origin merged that change anyway. So a failed build's diff showed the dropped parent, which a later pass lacked.
The real gate refuses that merge, as `test_a_commit_that_was_forced_off_main_does_not_come_back` shows with real git. The model now refuses it too, and the referee checks that no landing brings back such a commit.
A first try went by the change's `covers` alone, and 15 of 800 runs broke the new check. The real gate asks `may_bring`, which leaves out a commit that has landed meanwhile, so the model does that too.

That changed how seed 940205 plays out, which pinned the voiding of an arrival's candidates. The seed had already stopped noticing the removal of that line, and so did 2,500 others. A story replaced it, and fails without the line. The other six pinned seeds play out as before.

## Three seeds in which the harness did not wait for the gate

Each failed on 0.7.0, and in each the gate had asked to be woken at a time that the harness never reached.

| Storm and seed | What the gate was doing | What the harness did |
| --- | --- | --- |
| `--edits`, 109 | A pending proof rested for part of a run after two failed controls. A jump of the clock had made a run 4,167 s. | It gave up after 300 s. |
| `--paths`, 212 | Every build of a pending proof took its worker down, so the gate tried once an hour until the verdict lapsed. | The same. |
| `--quarantine`, 200 | A round of rebuilds had passed once, and had not yet started its other builds. | It skipped a whole day, past the appeal's end, and then found the change failed. |

The harness now wakes the gate when it asks. It waits past 300 s only if the queue is empty and every pending proof has wasted two builds, and then for at most a run or an hour.
The three seeds are in the suite. They fail when the gate is broken on purpose: all three if a proof plans nothing, the first two if its rest never ends, and the third if a round stops after its first pass.
