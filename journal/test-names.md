# Learning failed tests from ordinary output

## The problem

`failure_pattern` kills the job at its first failure, so the gate learns of one test only. A job that keeps going told it nothing
until the end. And a test had two names, one from the log and one from JUnit.

## pytest

Plain pytest prints an `F`, and the name only in its summary. All of these were tried on pytest 9.2:

| option | result |
| --- | --- |
| `PYTEST_ADDOPTS=-v` | The job's own `-q` cancels it. |
| `PYTEST_ADDOPTS="-o verbosity_test_cases=1"` | It turns the list of `--collect-only -q` into a tree. A job that splits that list between shards would run other tests, or none. |
| `PYTEST_ADDOPTS="-p PLUGIN"`, with `PYTHONPATH` | A job that sets `PYTHONPATH=src` no longer starts. |
| A plugin that pytest finds by an entry point on `PYTHONPATH` | Chosen. Where the path is lost, pytest simply runs without it, and the `-v` lines or the summary give the same names. |

The second was the first choice, until the listing came to mind. With the plugin, a failure in a 2.3 s run was reported after 0.2 s on
pytest 6.2, 7.4 and 8.3. Its one trace in a passing job is a line in pytest's header.

At first it also showed in `pip freeze`, which fails a job that compares that list with its requirements. Pip skips a wheel on the path, and pytest does not. So the worker now writes the plugin into `.git` as a wheel.
Other programs that list packages through `importlib.metadata` still see it.

## One name

A name holds only what both the output and the report hold. Gradle prints no package, so its names have none. Go prints the package
after its last test, which is at once for `./...` but minutes later for a single package. Waiting briefly for it would give one test
two names, depending on how near the end it failed. So Go's names have no package, and two tests of one name are merged. They are only hints.

The patterns were written against Go 1.26, Gradle 9.3 with JUnit 4, and Bazel 6.6, whose output is in `tests/worker/outputs`. Newer
Bazel, Gradle with JUnit 5, and Go's JUnit converters were not run.

## A pattern that backtracks

`^(?P<test>(\w+[./]?)+) FAILED` and one ordinary line kept Python's `re` busy for good. Two libraries were tried, in milliseconds for a line.

| | that pattern, an ordinary line | the same, 4,000 letters | `^(a\|aa)+$`, 60 letters | a lookahead |
| --- | --- | --- | --- | --- |
| RE2 | 0.05 | 0.15 | 0.007 | refused |
| `regex` | 0.04 | 87 | over 1,000 | 0.04 |

RE2 is linear, but refuses lookarounds and backreferences, which released configurations may hold. So the gate uses `regex`, with a time limit for each line.
The limit drops from 250 ms to 1 ms once slow lines have taken a second. Dropping the pattern itself at that point would let a `failure_pattern` miss a plain line.

Python's XML parser also gave up on a report that held a colour code, or was cut short. The recovering parser of lxml named the failure in 9 of 11 damaged reports.
It missed one with two roots, and one with text before the root.
