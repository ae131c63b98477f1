# A store member logged a traceback when another gave up a dial

**Found by** an independent, model-run checker of the record, which saw a member log two tracebacks under load. The journal has no text of those, so it is not known that they were this one.

**How it showed.** On three real members, 2,000 dials of a tunnel that hung up within 2 ms left 42 tracebacks in a log, each ending in `RuntimeError: Call .prepare() first`. The member kept working. Pausing each member for 9 s left none.

**Cause.** If the connection was closing just as the member answered, the member ignored the error and gave the half-opened WebSocket back to aiohttp, which can't close it. A cell already handled that case, and no other role accepts WebSockets.

**Fix.** The member answers such a dial with a plain refusal, as a cell does.

**Test.** `test_a_dial_that_is_given_up_as_it_is_answered_logs_no_error`, which failed before the fix. The same 2,000 dials now leave no traceback.

**Cost.** None.
