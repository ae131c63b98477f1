# With an editable install, jobs tested the operator's clone

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** The gate was started in a clone with `pip install -e .` in its active environment. A change from another clone broke a module, the job imported the unbroken one, and the change merged.

**Cause.** Workers inherit the shell's environment, whose `.pth` file names the clone.

**Fix.** The worker follows its variables, the job's command and the editable installs that those lead to. In each working copy of the repository that it finds, it mounts the job's checkout over the tracked entries. Hiding the clone was the other option. It is as safe, but the README's first steps would then end in a red main. The mounts never follow a link of the change's, which could lead to a hidden file. [Links have since replaced the mounts](new-other-clones-are-swapped-too-eagerly.md).

**Test.** `test_a_job_tests_its_own_tree_and_not_an_installed_clone`, and those after it.

**Cost.** A search of the installed packages before each job, which took 19 ms of CPU time on a busy machine with eleven clones in reach, and one mount for each entry at the top of such a clone. A job that is not isolated still tests the clone, and so does one whose own script names it.
