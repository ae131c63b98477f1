# A host that moved main and not the fence made a landing look like an outside push

Found by the project's own notes, as an argument.

**How it showed.** A hook that moves main and then fails shows it. If the host died, the gate already found its landing by the trailers. If the host reported a refusal, the gate took main as moved from outside.

**Cause.** A refusal was believed without a look at whether main held the landing.

**Fix.** Such a refusal is treated as a push with no answer. The fence is moved, the landing is found on main, and its squash is linked.

**Test.** `test_a_host_that_moves_main_and_not_the_fence_has_landed_the_change` in `tests/coordinator/test_squashed_work.py`.

**Cost.** One walk after a refused landing.
