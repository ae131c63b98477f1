# What a job's diff shows

This replaces the rules for void failures and slow repeats in [selective jobs](selective-jobs.md).

## The rule

A diff shows every path that a change in the build touches, and every path that was shown when one of them failed. The core says what must show (`core/bases.py`), and the leader makes a base that shows it.

| What the failed build showed | How a later build keeps it |
| --- | --- |
| The landings since its base | It takes that base, or an older one |
| Changes ahead that the later build lacks | They are *companions*, named in the build's `also` |
| The same, after main moved from outside | Ranges of main, also in `also` |

An outside review's trial had the first row and the made base. The companions are new here. Without them, a change that breaks a package which only its neighbour selected lands once that neighbour is withdrawn.

## Options

The figures are the longest wait in runs, on two simulated days of `tests/policy/test_backlogs.py`: a bad codemod, and nameless failures that move. Their limits were 3 and 4.

| A chain build | Codemod | Nameless |
| --- | --- | --- |
| Shows a change that it leaves out only once the two have failed together | 8.5 | 13.1 |
| Also takes the base of every build whose failure could bar it | 5.4 | 14.1 |
| Also shows every change that it leaves out, from the start (chosen) | 1.8 | 2.9 |

In the first two, a failure in one future barred passes that another future already had, and the policy rebuilt those one at a time. The search for a fix still takes that risk, since it leaves out the whole queue.

Sharing a base for the sake of a possible failure must not apply to a slow base. One storm cancelled such a build as needlessly slow, and started it again, without end.

## Cost

Simulated waits are unchanged: [the table](proof-of-a-verdict.md#cost) has them. The simulator does not charge for a larger diff. In one trace of `field`, a build's base was nearly 500 landings old and it had 36 companions, so a selective job runs more tests than its changes need.
