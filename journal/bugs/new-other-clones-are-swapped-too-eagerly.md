# The fix for editable installs broke jobs that had none

**Found by** an independent, model-run tester of [that fix](288-job-tests-the-operators-clone.md), before it was released. It bound each entry of the job's checkout over the same entry of the operator's clone.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A change that added a file at the top lost every build, if an ordinary account ran the gate and the clone had another owner or group. | The new mount point had to be made in the clone's overlay. | The clone's folder is one of the job's own, with the untracked entries mounted in it. The tracked ones are links to the checkout. |
| After `rm -rf gen; mkdir gen`, the clone showed the deleted folder. | A mount follows a folder, and not its name. | The same links. |
| A break landed if the clone was mounted read-only. | Nothing was mounted on what the job could only read. | The same links. |
| A library of another repository was emptied, and a change to the docs failed. | Over half of its nested files had names that the checkout had too. Those were Sphinx's. | Without the same origin, the checkout must have every sampled file, or the contents of over half. |
| A release's clone in a listed folder showed the job's tree, so a break of the API landed. A listed folder inside a clone was replaced. | Only a clone that was itself listed was spared. | Nothing in a listed path is replaced, and neither is a folder around one. |
| `backend/.venv` vanished, and main was called red. | `PWD` counted as leading to the clone, so the fix acted in every quick start, and replaced `backend` whole. | Only a path to tracked files leads to a clone, and `PWD` does not. What a link on `PATH` leads to stays, as does a `.venv` one level down. |

**Other options.** Undoing the fix lets any broken change land beside an editable install, which is worse than all of these. Failing each job that could import another clone would turn main red for jobs that make their own environment, and never use that install.

**Tests.** Those from `test_a_new_file_shows_in_a_clone_that_is_not_the_accounts` on, in `tests/worker/test_withheld.py`.

**Cost.** A worker that does not know the origin, or whose clone has a fork's address, no longer recognises a clone that has a file which the checkout lacks, and differs in half of its files.

**Still open.** An untracked build in the clone, such as `dist` after `npm link`, stays, and a job that loads the package by its name tests that. Nothing tells it from a tool or a dependency that the job needs. `test_a_clone_does_not_keep_a_build_of_its_own` is its expected failure.
