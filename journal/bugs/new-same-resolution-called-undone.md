# Under squash, a child that resolved a conflict as its parent did is refused

**Found by** an independent, model-run tester of the core, on real processes.

**How it showed.** A parent and its child each merge main, and resolve the same conflict alike. The child also edits another line of that file. Once the parent is squashed, the child is refused with 409, or fails as a `conflict`, for work that was "undone".
Nothing was undone, and `git merge` is clean. Merging main again gets it through.

**Cause.** The child has two bases, the parent's first commit and the old main. `Merger.fork_of` merges them and keeps the conflict markers, which then count as squashed work that main lacks.

**Fix.** [Git now decides](../squash-by-git.md): the child lands because plain `git merge` gives the gate's tree. Checking each base's work by itself was rejected on paper: edits of a stack that cancel out would then go unchecked, so a safe refusal could become a silent loss.

**Test.** `test_a_child_may_resolve_a_conflict_with_main_as_its_parent_did`, which failed before.
