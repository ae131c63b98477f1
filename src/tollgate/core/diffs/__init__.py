"""What each job's diff must show, for jobs that test only what changed."""
