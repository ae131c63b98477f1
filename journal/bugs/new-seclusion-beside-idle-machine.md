# A build waited for another gate's job beside an idle machine

**Found by** an independent, model-run tester, in the fix that keeps a possibly deadly build apart from other gates.

**How it showed.** After two machine losses, a build still waited after 100 s. Before that fix it landed in 7 s.

**Cause.** The build kept the first machines that it had reserved, though others had since become clear.

**Fix.** While its own are not clear, it changes to any that are (`pool/seclusion.py`). That costs one more choice of machines in each round of such a wait.

**Test.** `test_it_takes_whichever_machine_is_clear_first`.
