"""What every layer may import: errors, the configuration and common wording.

- `config` defines every setting, and `config_file` reads them. `jobs_file` reads the jobs that a repository
  keeps itself, and `plain_commands` recognises a job that only runs its test tool.
- `gates` names the gates of one installation.
- `paths` says which jobs and projects a change's paths mean, by the patterns of `globs`.
- `errors` and `wording` have the text that people read.
"""
