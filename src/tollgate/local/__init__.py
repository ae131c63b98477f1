"""A whole cluster of real processes on one machine, kept in one directory.

Start with `cluster`. It plans its nodes with `layout` and `ports`, records them with `manifest` and
`config_file`, starts them with `processes`, and waits for them with `readiness`.

`preflight` has the checks of `tollgate check`. `git_server` and `starter` provide an origin to try it on.
"""
