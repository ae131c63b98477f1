# A policy's build of bare main served as a witness

**Found by** the storm on new seeds, in 3 of 9,000 runs: 880453 with `--large`, 880033 with `--short --large`, and 880108 with `--slow-origin`. All had the hostile policy. The referee refused a ladder's witnesses.

**Cause.** A witness is one of the queue's passes, or a build of bare main that the core started as a sentry. A policy may also start a build of bare main, which has the queue's purpose. The core admitted it by that purpose, and then paired it with the control, as it does a sentry. The referee and the audit allow that pair only with a sentry.

**Reach.** None of the three real policies starts such a build. We saw no good change fail by it, and that pass may well be as good as a sentry's. But no policy should be able to get a verdict that the audit refuses.

**Fix.** The core takes no such build as a witness. We chose that over teaching two checks a third kind of pair, so both are unchanged.

**Tests.** `test_a_policys_build_of_bare_main_is_no_witness`, and the first seed in `tests/simulation/test_simulation.py`.
