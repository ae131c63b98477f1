# The verdict comes first, and its proof follows

## The problem

On `field`, the median change passed its tests and then waited 43 minutes for the proof of someone else's failure. A proof takes two
times to failure and one whole pass, in turn. Under that rule even an ideal gate has a p99 of 136 minutes, against 73 with no proofs.
