# Small things in logs

**Found by** the project's own notes.

**How it showed.** A log read as empty while its cell was down, `tollgate git` printed git's plain text among its JSON lines, and the units had never been run.

**Cause.** Git shared the server's standard error. The other two have their own entries, 103 and 107.

**Fix.** The server logs git's words as one JSON line. The event loop's SSL tracebacks already went through the JSON log. A policy's error while it describes a change is still logged, and costs only the evidence: no cause of one is known.

**Test.** `test_gits_complaints_are_logged_as_json`.

**Cost.** None.
