# A job read the account's logins for clouds and clusters

**Found by** an independent, model-run tester.

**How it showed.** An unmerged change's test read `~/.aws/credentials`, and the like for gcloud, Azure and Kubernetes.

**Cause.** The list of hidden places had only what leads to git and the forges.

**Fix.** It now has the usual places of clouds, clusters and container registries, with those that a link or a variable such as `KUBECONFIG` moves them to. The file in `GOOGLE_APPLICATION_CREDENTIALS` stays in sight, like any secret that the operator puts in the worker's variables, and is masked.

**Test.** `test_cloud_logins_are_hidden_unless_the_operator_shows_them` and `test_so_are_those_that_a_link_or_a_variable_moves`.

**Cost.** A job that needs such a login needs it in `show_to_jobs`.
