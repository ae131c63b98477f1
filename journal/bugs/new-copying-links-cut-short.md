# A killed worker never finishes copying its linked files

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** A worker was killed near the end of [that copying](new-gate-linked-to-a-cache.md). After a restart, jobs ran while some libraries were still linked to `~/.cache`. No write through the links was shown.

**Cause.** `worker/sandbox/programs.py` looks only at loaded modules to decide whether anything must be copied.

**Fix.** [The entry on a killed worker](new-killed-while-unsharing.md) has the fix, its test and its cost.
