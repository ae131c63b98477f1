# A pull request can land against the forge's rules

From the project's own records. None of its parts has a fix in the gate, so none has a cost.

| Part | What trying showed | Why it stays |
| --- | --- | --- |
| A `/cancel` between the last question and the push | It lands, and [the gate says so](new-too-late-untold.md). Since 0.5.0 it is a stated limit, which `test_whoever_came_too_late_to_stop_a_landing_is_told_so` pins. | The forge's API and its git host share no transaction. Asking again only moves the window, and undoing the push would rewrite main. |
| An unreviewed twin does not block on GitHub | On the stand-in the approved one landed, and both ended as merged. | The commit has its required review. Blocking would make a branch that is also proposed for a release wait for a second one. A request for changes on a twin blocks. |
| On a private fork a review is compared with the commit's date | A review that GitHub moved to a later head queues nothing (`test_a_review_that_github_moves_to_a_later_head_does_not_queue_that`). | GitHub shows the App no time of the push. The review must still name the head. |
| Required workflows from Gitea 1.27 | Behind a proxy that names such a release, nothing lands until the operator lists them (`tests/forge/test_newer_gitea.py`). | The API does not show them. |
| GitHub and later Gitea releases were not run | They could not be tried. | GitHub is out of reach, and no package of a Gitea later than 1.25 was to be had. |
