# When a gate waits for something that is not its own

## Machines that an outsider takes down

**Problem.** After at least five quick losses of machines under one tree, the gate pauses and names that change. Something outside, such as another installation's job, gives the same losses. The pause then named a good change, and waited for an admin.

| Option | Result, by reasoning unless it says otherwise |
| --- | --- |
| Set the change aside | It would land after later changes, against the promised order. |
| Build main beside the suspect, before the pause | In a busy gate every machine runs a tree that holds the suspect, so main's losses would say nothing. |
| Resume at once if main is lost too | A job that overloads every machine would then take them down for ever. |
| **Build main alone during the pause** | Chosen. The pool is idle then, and the change runs nowhere. |

If five such builds are lost as quickly, by the same test of chance, the pause names no change any more. Main is then tried after 1, 2, 4, 8 and then every 16 runs, and the pause ends when one runs to its end. The stories in `test_outside_losses.py` show this with the real core and scheduler. It was not run on real machines.

**Cost.** One build of main for each such pause. If main itself is the cause, it takes up to ten more machines down, and then one at each try.

**Left.** The change is still named until main's builds have been lost. If the outsider stops before that, or strikes only this change's builds, the gate can't tell it from a deadly change, and the pause stays.

## A retry that waits for another gate's foremost build

**Problem.** A retry must avoid the machine on which it failed. If another gate's foremost build filled the only other one, the retry waited for a run, or for a hang. [Letting that build give way](bugs/206-share-on-barred-machine.md) had been tried, and the rival then finished no build at all, since each new retry displaced it again.

**Decision.** The foremost build moves too, if it has idle workers to go to, but only once for each tree. So a tree loses at most one partial run, and no rival can starve it. It stays if it has run between 0.5 and 1.5 usual runs, since it would then lose more time than the retry saves.

**Left.** In those two cases the retry still waits for the build's end. That is half a run or less, unless the build has moved before or is slow.
