# Search, flakes and the report read a local index of the archive

## The problem

A trial by a new user found that an author could see only six endings, that the list of them was sorted by approval, and that a
filter looked at only the last 2,000 approvals. Operators had no list of flaky tests and no account of worker time. The store
offers only reads by key. Start-up and memory must not grow with history, and what 0.1.0 archived must be found too.

## Options

| Option | Verdict |
| --- | --- |
| Totals in the state, updated by each record | They would be replicated for free. But they grow with tests and projects, know nothing of the old archive, and can't search. Not built. |
| Index rows in the store | Each ending would cost more fenced writes and more of etcd's quota, and old history would need a migration. Not built. |
| **A SQLite file on each coordinator, filled from the archive by id** | It is only a cache, so an upgrade, a new machine and a damaged file all take the same path. |

Two ways to search that file were measured, on a million made-up titles, on a busy machine:

| | To fill | Disk | One match | 459 matches | 580,000 matches |
| --- | --- | --- | --- | --- | --- |
| A scan with `instr` | 2 s | 136 MiB | 365 ms | 394 ms | 391 ms |
| **An FTS5 index of trigrams** | 20 s | 380 MiB | 5 ms | 27 ms | 544 ms |

A filtered page asks once a second, and nearly always for an author or a ticket, so the rare match is the one that counts.
Trigrams keep the old meaning of the author filter, which matches any part of a name.

## What counts as a flake

"The same tree failed and passed" is beyond doubt, but a flake is often carried by a later pass, so that its tree is never run
again. Under `classic` it fails its change, and the retry is on another main. So a failure also counts if all that it ran on
later merged unchanged. Failures on a red main meet that test too, and had to be left out by their base.

## What went wrong on the way

- With a million changes, `report --days 90` took 1,753 ms, where every other command took under 500. Sorting 756,000 waits by
  day and project was 897 ms of that. An index in that order, with whole milliseconds, does it in 159 ms, and the command takes 797.
  The first run had the SQLite store and the second etcd, but this command reads neither much.
- A child that failed for its parent named the start of its stack only if its parent had not been archived yet. A test of
  `retry` failed on that. A failed parent now stays in the state until its queued children have ended.
- A policy may explain a change after its verdict, while its row is being written. Such a change now stays for the next batch.
