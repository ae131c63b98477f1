"""The same kind of check for a gate that takes its approvals from a real Gitea."""
