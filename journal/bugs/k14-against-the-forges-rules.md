# A pull request can land against the forge's rules

From the project's own records. None of its parts has a fix in the gate.

| Part | Why it stays |
| --- | --- |
| A `/cancel` in the second or two between the last question and the push | The forge's API and its git host share no transaction. Someone who needs a firm answer has `tollgate withdraw`. |
| A pending review of a twin does not block on GitHub | It would make a branch that is also proposed for a release wait for a second approval. A request for changes on a twin now blocks on both forges. |
| On a private fork a review is compared with the commit's date | GitHub shows the App no time of the push. The review must still name the head. |
| Required workflows from Gitea 1.27 | The API does not show them. The gate lands nothing until the operator lists them. |
| GitHub and later Gitea releases were not run | GitHub is out of reach, and only 1.25 could be installed. |
