# A request with no date undoes only what it names

## The problem

A proxy can hold a request back for any time. An old approval then queues a commit that was withdrawn since, or an old resume ends a later freeze.

Release 0.6.0 had two defences ([215](bugs/215-late-request-through-proxy.md)). The command line and the dashboard send `Tollgate-Seen`, which is exact. For other programs, each coordinator watched for its own freezes, and guessed a request's age from those. A proxy that holds the request itself causes no freeze, so two expected failures stayed open. A resume that named no pause was also confirmed without the origin, because a repeat could have ended a later pause. So a restore could lose it.

## Options

All costs here are reasoned, not measured.

| Option | Stops a held request | Cost |
| --- | --- | --- |
| Guess the age from freezes, as before | Only if a coordinator froze | A module of 78 lines, and a header between all servers |
| Answer 503 the first time, and serve a repeat of the same key | Not if two copies are late, or the proxy repeats on 503 | No program changes. It is another guess. |
| Always demand the header on the routes that could undo an order | Yes | Every raw promotion, retry and resume breaks, even the first of the day. |
| **Demand it only when the request really would undo an order that it does not name** | Yes | A raw request gets 428 in the six cases of [the manual](../docs/reference/api.md#late-requests). |

My first plan was the third, since a rule that fails always is found in a program's first test. The fourth was chosen because it keeps most programs working, and is just as exact: it is checked in the same turn as the order is written.

## What it took

- The leader must know of every withdrawn commit, and the history's index may lag or be rebuilt. So an archived withdrawal has a row under its commit. An undated approval costs one more read of the store, shared by its batch. Withdrawals that were archived before 0.7.0 have no such row.
- A commit on top of a withdrawn one is refused too, since it would land that work. That is the case which programs will meet most: withdraw, add a fix, and approve again.
- A resume that names no pause now waits for the origin like any other order. Its repeat is dated, or else refused.

## What was left out

A pause and a drain without the header are always taken. Whether one undoes a resume can't be told, and an emergency stop must work from `curl`. A late copy holds work back and shows in `status`, but lands nothing. The guess from freezes did catch some of those, so this is a small loss.

## A repeated pause

`tollgate pause` gives each run a key of its own, and keeps the key of an unconfirmed run in the home folder. From another machine, a repeat made a second pause. No server can tell that from a second admin who wants a pause of their own, and one key for all such runs had already let one script end another's pause. So the command now prints the key of an unconfirmed run, and takes `--key`. A script that passes its own run's id is safe to repeat from anywhere.
