"""Gitea 1.25 as a forge. Start with `forge`, which implements the interface from these:

api, wire        the calls, and the types of their replies
timeline, news   what has happened to a pull request, and what webhooks and the log of activity tell
rights, rules    who may merge, and what forbids a merge, as `code_owners` may too
settings         what the gate needs of the repository
issues           closes those that a merged pull request fixes
ci_source        a CI's reports, with `action_runs` and `workflows` for Gitea Actions
"""
