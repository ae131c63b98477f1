# Signing out on a stopped gate's page left the sign-in valid

**Found by** an independent, model-run tester.

**How it showed.** The session went on working at every other gate.

**Cause.** Only the default gate's requests to sign in and out were given to a gate that runs.

**Fix.** Those of any gate are.

**Test.** `test_signing_out_on_a_stopped_gates_page_ends_the_sign_in`.

**Cost.** None.
