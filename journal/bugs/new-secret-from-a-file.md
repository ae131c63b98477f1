# A secret that a job read from a file was posted

**Found by** an independent, model-run tester of the fixes, on a running gate.

**How it showed.** A job read secrets from files and failed. Its log had a private key, passwords with a `$`, a space or a quote, a login in JSON, an `Authorization` header, and tokens that `env`, Make or a trace with its own `PS4` had printed.
And with `DB_PASSWORD=postgres`, a failed test was named `test_***.py::test_***_backup`.

**Cause.** The mask read a trace as if it were a command, one line at a time. But dash quotes nothing, and a value may have many lines. No other output was read.

**Fix.** One rule for all output: what follows a secret's label is hidden, to its closing quote, or else to the end of the line and of any lines of base64. A value from a trace is also hidden from then on.
In a test's name, a short and ordinary word is masked only where it stands alone.

Learning from all output was considered. A suite that prints a thousand session tokens would fill the list, and each entry costs a search of all output. Hiding everything up to the next trace would cover any value in dash, but also the whole output of `NPM_TOKEN=x npm test`.

**Tests.** `test_a_secret_from_a_file_is_masked` and those after it use real shells, and cut the output at every byte.

**Cost.** The trace of `NPM_TOKEN=x npm test` loses its command, and a live log holds such a line back until the next one ends. With ten secrets on one busy core, the mask does 37 MB/s on a test runner's output, where it did 76.
It does 6 MB/s with three assignments on each line, and 34 on plain traces.

**What is left.** A secret from a file that is printed with no label, and the later lines of one that is not base64, under dash or `env`. The second is a strict xfail.
