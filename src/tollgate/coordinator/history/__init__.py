"""Questions about all that has ended: search, flaky tests and the report."""
