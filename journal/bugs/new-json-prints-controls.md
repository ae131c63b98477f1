# `--json` printed terminal controls

**Found by** an independent, model-run tester.

**How it showed.** A title's C1 controls and U+202E were printed as they were.

**Cause.** JSON requires only C0 controls to be escaped.

**Fix.** `print_json` escapes the rest too.

**Test.** `test_json_escapes_what_a_terminal_would_obey`.

**Cost.** None.
