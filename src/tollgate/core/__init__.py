"""The gate's decisions, as a state machine with no I/O, no clock and no randomness.

The coordinator and the simulator tell the `Gate` what has happened, and call `step`. It returns records to
store, and effects to carry out once those are stored. A policy chooses what to build. Only `rules` says what
may land or fail, so a bad policy wastes workers and breaks no promise.

Say that A and then B are approved, and that A breaks a test:

    main ── A ── B       1. The policy builds main+A and main+A+B, which are *candidates*. Both fail.

    main ─┬─ A           2. It makes A a *suspect* (`Planner.suspect`), and builds main+B instead.
          └─ B

                         3. One failure may be a flake, an outage or a broken main. So the core builds main+A
                            again, and runs *controls*: A's tests on main alone (`proof.full_planner`).
                         4. If the controls fail, main is red, and A's failures are excused (`health`).
                            Here they pass. A has now failed, main has passed, and both have happened again,
                            in that order (`proof.four_steps`).
                         5. The policy proposes to fail A (`Planner.reject`). `rules.verdict` agrees once the
                            counts are beyond chance (`proof.full_proof`), or sooner if B waits and nothing
                            hints at other trouble (`proof.early_verdict`).
                         6. `landing.landings` has main read once more, and writes `Rejected`. Behind a change
                            that is landing, it would write that once the push is confirmed. `apply` takes A
                            off the queue, and voids every candidate that holds it. The coordinator then tells
                            A's author, and its `__init__` says how.

    main ── B            7. main+B has passed, so the policy proposes it (`Planner.land`), and it is pushed.
                         8. On spare workers, `appeals` finishes A's proof if the verdict was early, and
                            builds its tree again later. If that keeps passing, the verdict is overturned, and
                            A may return to the queue as a new change.

A *run*, as a unit of time, is how long a build takes. A candidate's *prefix* is the tree just ahead of it.
A *whole* build runs all the tests that its diff calls for. docs/guide/glossary.md has the other words.

Read these first, in this order:

    model, records       what the gate keeps track of, and the facts that change it
    state, apply         what the records add up to, and each transition
    gate, effects        the way in, and the way out
    policy, planner      what is asked of a policy, and all that it can do
    rules                the five promises, and the checks on which they rest
    ledger               writes each record, and sends builds to the workers
    requests             what people ask for

Each package then answers one question, and its `__init__` says in what order to read it:

    proof                When has a change failed its tests?
    health               Is main broken, or the test system down?
    losses               What does it mean when builds end with no result?
    landing              How do the changes at the front end?
    appeals              Was a verdict wrong?
    explain              What is the author told?
    selection            Which jobs and which diff does a build get?
    pausing              May the gate merge just now?
    progress             Is the queue moving?
    quarantine           Which failed tests are excused?
    classes              Whose turn is it to be queued?
    side_builds          What is built without deciding anything?
"""
