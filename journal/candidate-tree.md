# Builds hang from a tree of candidates

## Problem

Promises 1, 3 and 4 all ask one question: is this build's prefix exactly what landed? The gate also promises that an equal tree
reached another way does not count, and the default policy builds many prefixes at once: the chain, suspects beside it,
and scouts.

## Options

None of the losers was built. They were ruled out on paper.

| option | why not, or why |
| --- | --- |
| Each build stores its list of changes ahead | A 300-deep chain stores 45,000 ids, and a storm writes them again. Each landing must edit or compare every list. |
| Compare tree hashes | Accepts an equal tree reached another way, such as after a push and its revert. |
| Zuul's single list, each item pointing at the one ahead | Holds one future only. Suspects and scouts would need a second mechanism, and the rules a second path. |
| **A tree of candidates, rooted at main** | A prefix is one pointer. A landing moves the root and voids the siblings on its way. The rule for a verdict is "the candidate's parent is the root". A scout is just another path. |

## What it gave

`core/rules.py` is about 100 lines, and no policy can reach the state but through it. Merges are shared without a cache:
a policy that asks for the same parent and change gets the same candidate.

The price is bookkeeping. A run of `peak` on 16 machines, with 1,197 changes queued behind a stalled policy, held 18,110
candidates for 2,260 builds, since void paths stay until the changes that were built on them are archived.

## What went wrong

- A missing parent was first a record of its own, after the one that made the candidate. A crash between the two would have
  let a child land without its failed parent. An append can end after any record, so each record must leave a safe state.
  It is now a field of `extended`, and the fault simulation cuts the log at every point.
- We assumed that void meant unwanted. A cut cancels builds whose candidates are not void, since the suspect may yet
  land. The assembler merged them all: 593 merges for 296 builds in a storm with a second failure. It now skips
  candidates whose builds were all cancelled.
