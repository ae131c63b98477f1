# A new policy took old builds to hold later landings

After `scouted` was rebuilt, a failover moved its learnt flake rate by up to 2.7%, and a test's limit of 2% was raised to 5%. We took that for noise. It was a fault.

## The cause

Logging each build that taught the rate showed the new leader learning from 25 old builds again. They all stood on a main that no landing had made: the first one, or one pushed from outside. A push from outside makes the policy anew, so `Evidence.tree` took such a main to hold all that had landed when the policy was made. After a failover that includes what landed on top of it. Those builds then seemed to end at the latest landed change, whose builds had not taught yet. Blame read the same wrong sets.

## The fix

Such a main holds only what landed ahead of its own landed child. On the test's three seeds a failover now moves the rate by under 0.1%, and `test_learnt_rates_and_evidence_survive_a_failover` has its 2% again.
