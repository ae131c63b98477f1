# Deciding about requests apart from the I/O

## The problem

An outside review of the design found that the forge's code decided while it did I/O. `Reconciler` and `Reporter` mixed their rules with calls to the forge, the store and git,
so each rule's test needed a gate and a forge, and took seconds. One rule told why a change was withdrawn by matching a regular expression against its English note.

## The split

| Part | Does |
| --- | --- |
| `Look`, in `forge/look.py` | Holds one pull request and its changes. It says which request to queue, which changes to weigh, and which change answers which request. |
| `Report`, in `forge/report.py` | Turns a `Look` into comments and statuses, as plain data. |
| `RequestLog`, which was `Spent` | Keeps one row for each pull request. The row's changes are pure methods. |
| `Reconciler` | Reads, acts, and reads again after it has acted. |

| Option | Outcome |
| --- | --- |
| One snapshot of everything, and one decision | Not built. It would cost a merge in git and a call for the status at every look, and most looks need neither. An ending must also be stored between the withdrawal and the next request. |
| A snapshot that says which costly facts it needs | Chosen. `may_be_carried`, `proposes_what_landed`, `status` and `too_late` are pure, and the reconciler reads only what they ask for. |
| Writes as closures | Not built. They are shorter, but can't be compared or logged. |

The queuing itself is not pure: it asks `Entry` about stacks and then the gate, which may refuse.

## Why a twin's change was withdrawn

If a pull request is closed and another has the same head, that ending must take nothing from the other's requests.

| Option | Outcome |
| --- | --- |
| Drop the rule, so that every ending voids every earlier request | Rejected. A script that closes one, opens another and approves it would have to ask twice. |
| Infer it: the gate withdrew it, and its pull request has left | Rejected. After a restore the gate also withdraws what an admin may have withdrawn, and the twin would bring that back. |
| A new field in the core's record | Rejected. The core, the origin's endings and the API would all carry a fact that only the forge needs. |
| Note the departure in the pull request's row before withdrawing | Chosen. If the row is lost, the twin must ask again, which is the safe side. |

## What it gave, and cost

The stories in `tests/forge/test_requests.py` run the real bridge over a forge, a queue and git in memory. Each plays on a talkative and on a terse forge, and after every act
checks that a second look writes nothing. All 86 cases take 1.2 s. Those that show how a real forge's events, webhooks and rights are read stay on real servers.

The source hardly shrank: these modules went from 797 lines to 787. The first version had 827, with a module of its own for the reporter's I/O. The rules are the same, and only deleting rules would shorten it much.
The tests grew, by the world in memory.

That second look found one thing. Twins share a commit's status, and after a `/cancel` each writes its own wording there at each look. Both are true, so it was left.
