# The seeded simulation on new seeds

`python -m tests.simulation --first N --seeds 2000` takes about ten minutes of processor time for each policy, on a loaded machine.

| Commit | Seeds from | Runs | Failed | Cause |
| --- | --- | --- | --- | --- |
| 53d508d | 3000000 | 2,000 for each of four policies | 8 | Four landed a change on too narrow a diff, and pass since debts replaced companions. In four, the referee let a child still cover a parent that had landed and been rewound. |
| b846695 | 4000000 | 1,000 for each of four | 1 | [A change that kept taking one machine down](bugs/new-deadly-change-on-one-machine.md) |
| 376eba0 | 6000000 | 2,000 for each of the three real ones | 2 | Seed 6001305, under `wide` and `classic` |

Seed 6001305 still fails, and was traced under `classic`. Main is rewound past the parent of a queued change. The model of the origin merges that change anyway, so a failed build's diff shows the dropped parent, which a later pass lacks.
The real gate refuses to merge such a change, so that build would never have run. That is from reading the trace and the rule, and was not tried on a running gate. The model should refuse it too.
