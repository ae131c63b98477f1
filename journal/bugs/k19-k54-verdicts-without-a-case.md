# Known limits of verdicts and pace that had no case

**Found by** the project's own journal. None had a script that shows it.

| Limit | Now |
| --- | --- |
| Ordinary flakes can fail a good change | Rarer. Every policy needs two failures of the exact tree, and [a test that has flaked](009-unsteady-test.md) needs more. No number of runs removes it. |
| A verdict can cite a flake | Once a change's builds agree on a test, only a failure of that test decides. `test_a_verdict_cites_the_changes_own_failure_and_not_a_flake_of_its_tree` shows it in the simulator. |
| A small pool's front starves behind slow builds | Not shown. A storm found the reverse: the first change's hanging build was cancelled to make way for its own control, without end. That is fixed. |
| An innocent partner is named until the search ends, and blame moves among good neighbours | Not tried. |
| The queue crawls with a job that names failures only sometimes, behind an unbuildable change, or without test names | Not tried. Proofs take longer now, so each is probably worse. |
| A change that kills machines takes its first wave down | Not tried. |
| Expected times miss nine verdicts in ten | Not measured again. |
