# Good changes landed one in each run, while the pool stood idle

**Found by** the project's own simulator, on one nameless day, just after debts had replaced companions.

**How it showed.** Seven changes had been in a failed build with a broken one, and had no build of their own. Each then waited a whole run at the front. The build that should have carried them passed, and was started again and again.

**Cause.** There were two. A build showed what its own change owed, and not what the changes that it carries owe, so it could never land them. And the policies looked only at a tree's first pass, though a later one had shown enough.

**Fix.** `Planner.start` adds the debts of the changes that the build may carry, as it already took their bases. `land_front` takes any pass that can land them all.
A change that has failed with borrowed files lends nothing, and `scouted` gives it a build of its own at once.

**Failed attempts.** When every debt was lent, a carrier that flaked came to owe it too, and a storm of flakes ended 236 changes in five runs. Lending less with no build of its own ended 175. It is now 354.

**Tests.** `test_a_build_shows_what_the_changes_that_it_carries_owe` and `test_a_later_pass_carries_a_change_for_which_an_earlier_one_showed_too_little`.

**Cost.** A carrier's diff can be wider. That day's longest wait fell from 11.8 runs to 5.2. The first fix alone did not shorten it.
