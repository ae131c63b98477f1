# Bursts of approvals, and costly ones

## The problem

A burst over TLS was acknowledged at a third of bare git's rate. A stack of 1,000 held up every other approval for 69 s, and 500 commits that nobody had pushed held them up for 24 s.
`benchmarks/admission.py` shows each.
