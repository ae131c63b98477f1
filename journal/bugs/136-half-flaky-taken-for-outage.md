# A test that fails half the time was taken for an outage

`flakes` listed a test only if one of its failures stood alone, on a main that was not red. A test that fails half of all runs has no such failure, and it makes main look red too. In simulated queues of 12 changes, it went unlisted in 13 of 24 runs.

The first try counted how often the test failed again just after a pass, which left 7. The fix asks a simpler question: did the same tree, with the same diff, pass in a run that began at the same moment? No outage and no red main explains that. It left 1 of the 24, in which no such pair ran, and the first try then added nothing and was deleted. The test was then given 24 changes, with which every run listed it. Under the rebuilt policy two did not, so the pass that landed the change now counts too, and "the same moment" grew from 1% of a run to 5%.

Two smaller faults were fixed with it:

- A flake in a build that was then cancelled did not count as a lost run.
- A page of a frozen gate looked live for 15 s. It now says so after 4 s.

A stall still counts the time of a pause that has ended. Leaving it out failed the seeded simulation, which demands that a change that has been first for four runs is named, whatever held it up. That fix was taken back.
