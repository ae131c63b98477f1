"""GitHub and GitHub Enterprise Server, with the gate as an App."""
