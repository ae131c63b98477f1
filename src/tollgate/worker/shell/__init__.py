"""Runs a shell command as a job, and reads failed tests from its output.

Start with `runner`. It has a reaper start the job (`process`), and draws on the others:

- `switches` and `quarantine` tell the job's tools which tests to run, and which to excuse.
- `failures` reads the names of failed tests, in the forms that `presets` knows for each tool.
- `room` notices a disk that ran short, which is no fault of the change.
- `pytest_plugin` is not imported here. It is copied into the job, and runs in the job's own Python.
"""
