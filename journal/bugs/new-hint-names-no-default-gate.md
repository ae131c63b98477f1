# The gate's own hint ended another gate's freeze

**Found by** an independent, model-run tester.

**How it showed.** With `TOLLGATE_GATE=release`, `pause --gate default` said to run `tollgate resume 40`, which ended the pause of `release`.

**Cause.** Hints never named the default gate.

**Fix.** The command line repeats the gate that it was given, and a gate among several names itself in its status and on pull requests.

**Test.** `test_a_hint_names_the_default_gate_if_the_command_did` and `test_a_hint_names_the_default_gate_among_several`.

**Cost.** None is known.
