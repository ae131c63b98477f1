# One outage fails a good change whose controls never meet it

**Found by** an independent, model-run tester of the core, in four ways, each on real processes. Release 0.5.0 has them too.

| How it showed | Cause | Left to try |
| --- | --- | --- |
| A change added a folder, deleted one or edited only a README, so its job ran every test. Its controls ran one package. | `Order` compares diffs, and never asks whether a control ran the named test. A wider control's pass also outweighs a plain control that failed that test. | Let no pass outweigh a control that failed the same test. Where the job names tests, ask for that test's pass. |
| One package overflowed the disk while a cache was down, and a change to it failed as `unbuildable`. | `_prove_machines` takes any pass, whatever its diff. | [Fixed](new-unbuildable-without-control.md). |
| With the manual's recipe for `pre-commit`, one outage failed three changes of three. | The controls did not run the hook that failed. | See [its own entry](new-true-base-hides-outage.md). |
| An outage of a stand-in cache of results failed five changes of five. | Every control runs with its caches off. | Also ask for a pass of the prefix with caches on, as on a team's CI. |

**Fix.** None has been made, so all four are open.

**Test.** They have no expected failures yet.
