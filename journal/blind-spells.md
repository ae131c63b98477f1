# After a blind spell, the gate asks again

## The problem

A commit was free unless the gate could prove that it was another pull request's, and a request stood unless it had seen a `/cancel`. So each hole in a forge's history landed something.
Release 0.4.0 patched the holes one by one. Its `gaps.py` guessed which commits might be a lost head, from their authors and from what the timeline still showed. Five known issues were left,
each with an expected failure, and the journal said of one that [no fix was possible](bugs/new-cancel-erased-unseen.md). An outside study proposed to stop guessing and ask a person.

## The rule

A blind spell runs from the last listing of pull requests to the next one that succeeds, if a listing failed, came over 10 s late, or the leader changed in between. A forge erases two things in it.

| What is erased | What is left | So |
| --- | --- | --- |
| A deleted `/cancel` | The pull request's date has moved. | Its requests from before that date must be made again. A queued one keeps its place, and holds its landing as a pending check does. |
| A head that came and went | A force push or a change of target in the timeline, with no unbroken chain of pushes in the log | A commit beneath a head, made before then and first seen since, is named. Only a later request by a person queues it. |

A pull request that can't be read, and a reopened one whose commits Gitea does not list, count as the second kind. So does [the time before a new gate's first list](bugs/k-a65-heads-never-seen.md), if that list was cut.
On Gitea, [a date that nothing explains](bugs/new-cancel-erased-unseen.md) counts as the first kind, if no webhook has come for that pull request since its request.

## How often people are asked

`python -m experiments.blind_spells` runs the gate's own readers and rules against a forge in memory that forgets as Gitea does. It has 350 pull requests an hour. Their habits are guesses: half begin with
two commits, a commit waits 30 minutes for its push, each gets two more pushes of which 30% are forced, and half get a comment during their hour in the queue. Each row is one seed.

| Rule | Outage | Outages | Hidden logs | Asked about a commit, for each outage | Approved ones asked again |
| --- | --- | --- | --- | --- | --- |
| Any change in the spell, as the study had it | 5 s | 20 | 0% | 77 | 0.40 |
| Any force push in the spell | 5 s | 20 | 0% | 37 | 0.40 |
| **A force push that the log lacks** | 5 s | 100 | 0% | 0 | 0.35 |
| The same | 5 s | 100 | 5% | 2.6 | 0.35 |
| The same | 5 s | 30 | 100% | 36 | 0.30 |
| The same | 5 min | 20 | 0% | 0 | 13 |
| The same | 5 min | 20 | 5% | 85 | 13 |
| The same | 1 h | 10 | 5% | 448 | 86 |

The first two rows replaced `erased_at` for the run. The 2.6 is a mean of rare events: by the first row, about one failover in thirty asks some 80 people, and the rest ask nobody. A team with private forks
avoids that by letting the gate read them. The 0.35 are those who commented on an approved pull request in the failover or in the sync before it.

So the simplest rule was too dear. On a busy day some pull request changes in nearly every failover, and that would ask everybody who had an unpushed commit.

## What else was tried or weighed

| Option | Outcome |
| --- | --- |
| One stored time, and a flag on each commit at its first sight, as in the study | Not built. A commit that is read before the pull request that reveals the spell gets no flag. A list of spells, each two times, has no such order. It is also what 0.4.0's gaps hold, so they need no migration. |
| No spell for an outage of a few seconds | Rejected. A script, or a quick person, deletes a `/cancel` in that time. |
| The stored start of the spell as it was, up to two minutes old | It would ask about every comment of those minutes. The start is now stored after each listing that shows a change. |
| Excusing a date that a visible comment explains | Rejected, since a later comment hides the deleted one. Only the gate's own comment from before the spell excuses it, as that is the last change of most pull requests that are queued by `/merge`. |
| A lasting spell for each failed reading | Rejected: one 502 would ask some 80 people. That spell lasts only while the pull request can't be read, and is then judged like any other. |
| Dates from the forge's list of commits | Git has them for both forges and for any number of commits, so that code is gone. |
| Exempting a first start altogether | Built first. Under load, a story killed the gate before its first listing, and a hidden head landed. Erasures now count from when the gate was connected. |
| Ending the spell when the new leader takes webhooks | Rejected, since a comment in the next moment would hide one that was deleted in the outage. But the independent check commented right after `tollgate up`, and was asked. So `up` now waits for the first listing, for ten seconds at most. |

Three reconstructions went: the outline of a pull request that can't be read, the earlier name of a renamed branch, and the second list that told a `/cancel` from a comment on a line.

## Older comments

On Gitea no edit or deletion of a comment moves the pull request's date. So an older comment could be a `/cancel` for part of an outage, and the pull request landed.
Each reading now stores when each of people's comments was last written. The first reading after a blind spell compares, and at the latest that is the one before the landing.
An edit counts as an unseen change at its own time, and a deletion as one at the spell's end. A webhook that comes while the gate can see updates its own comment's time.
At first a webhook made the gate forget that comment until the next reading. Under load, the webhook of a new comment came after the reading and just before the kill, and the test's pull request landed.

| Option, weighed on paper | Why not |
| --- | --- |
| Only the times of edits, with nothing stored | It misses a deletion. |
| Comparing at every reading, outage or not | A reading often comes before its webhook, and a gate with no webhooks would ask after each edit by a bot. |
| One hash of all the comments | A webhook for one comment would have to excuse them all. |
| The same on GitHub | Its log of failed deliveries has each edit's text. |

It needs no call to the forge. It costs a read of the store at each look, and a write when the comments have changed or a spell has passed. A bot that edits its comment during a failover now causes a question, which the figures above leave out.
At first it [missed](bugs/k-b14-unseen-edits.md) a comment that the gate had never read, as after a restore, and one that was edited once more, with its webhook, between the spell and the next reading. Both now cause a question.

## Decisions apart from I/O

`stacks.py` decided through 30 awaits, so each of its stories needed a gate and a forge. Now `stack_reader.py` reads a snapshot and `stacks.decide` is a pure function of it.
The reader asks `stacks.owners` and `stacks.commits_to_walk` what to read, so a pull request that shares no commit still costs no call.
96 stories run in `tests/forge/stack_world.py`, in 0.3 s together. The 32 checks that they guard were each removed once, and each removal was noticed.
The stories that depend on a forge's own ways stay in `test_stacks.py` and `test_blind_spells.py`.

## What it costs

- One write to the store for each listing that shows a change, and two more reads at each look at an approved pull request.
- After a long outage, the queued pull requests that nobody answers for hold the queue for `hold_seconds`, together.
- One write to the store for each webhook about a pull request. That, and [the holes that a tester found](bugs/new-blind-spells-missed.md), came later than the figures above.
- The hope was for less code. The rules shrank, but asking is new work, and these files went from 2,413 lines to 2,448.
- Until 0.7.0, a commit whose date was later than the truth escaped the question, unless it was seen before that date. So does a `/cancel` that comes and goes in the second of a request.
- On GitHub only the stand-in has shown that a deleted comment moves the date.

## No author's date counts

That escape was taken to have no fix, since asking about both kinds of commit would mean asking for ever. A second reader, also a model, saw that it need not: a commit can be no older than its parent. So a commit is now free of a spell only if it is built on a commit of main's own line that is dated after the spell.
Trusting only the gate's own commits would be stricter. But the spell of a first connection comes before all of those, so every open pull request of several commits would be asked about. Main's dates come from those who may push to it, and not from any author.

The cost was not measured. A pull request that forked before a spell is asked about for each commit beneath its head that the gate first sees after it, until it is rebased or merges main. If nothing has landed since, that includes a new one. Before, only those with an old date were.

The same reader found that `retry` did not consult the forge's log of pushes to main, as a request on a pull request does. It now does, from the time of the approval that it renews. So with a forge, a retry gets 503 while that log can't be read.
