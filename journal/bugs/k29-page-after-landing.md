# A pull request's page is wrong after landing

From the project's own records. Neither part can be fixed in the gate, and main is right in both.

Gitea may show no changed files if main moves while it checks the pull request. [The forge's journal](../forge.md#merged-with-no-changed-files) has the three ways out that
were weighed. On GitHub a squash ends as closed, since no call marks a pull request as merged, and the only other way is to rewrite its author's branch.
