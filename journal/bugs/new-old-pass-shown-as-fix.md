# In an outage, a change that had passed before it was shown as main's fix

**Found by** tracing a simulated day with outages.

**How it showed.** A short outage turned main red. The gate named the second change as the likely fix, and the simulated admin promoted it. That began the first change's proof anew, twice, and it stayed first for over four hours.

**Cause.** Any pass on today's main counted, if main failed those tests afterwards.

**Fix.** If main's tree had passed, only a pass that began after its first failure counts. An earlier one is repeated.

**Test.** `test_a_pass_from_before_an_outage_is_not_shown_as_the_fix_of_a_red_main` and the test after it.

**Cost.** A real fix that passed early is shown one run later.
