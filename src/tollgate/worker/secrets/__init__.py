"""Finds the secrets on a worker's machine, so that the sandbox can hide them and a log can mask them.

- `variables` and `files` say what counts as a secret.
- `credentials` lists what would let a job act as the worker's account. It draws on `git_and_ssh` and
  `registry_logins`.
- `masking` takes secrets out of a job's output, in any of their `escapes`. It learns more from
  `watched_files`, which reads the job's own through `job_files`.
"""
