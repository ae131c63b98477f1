# A busier gate makes hardly more queries to GitHub

## Problem

Each pull request cost 10.8 GraphQL points, or 15.1 with 150 checks, by an outside study's script run here. The smallest quota of 5,000 an hour then serves 460 or 330 pull requests.

By the code, they went to: three readings of a new head, two looks around the approval, a listing before it is queued, a listing and a reading before the push, a look or two at the ending,
a count of the gates before the green status, and the syncs. Each is one point, which is the least that a query costs. Yet a pull request is only 8 of the 149 lists that one point buys.
So the roofline is under one point each, and the cause is that nothing was shared.

## Options

| option | finding | |
| --- | --- | --- |
| Trust webhooks, and drop the listing or the reading before a push | Weakens a check that a promise rests on. | Not built |
| Read by REST, where an unchanged reply is free | A pull request has changed whenever it is read, and REST's quota is nearly as tight. | Not built |
| Always wait to fill a query | Costs every small team seconds, to save points that it has no use for. | Not built |
| **Looks that wait for the same turn share a query** | Never an older reading: a batch is closed before it is sent. | Chosen |
| **While the quota runs ahead of its hour, looks and new approvals wait for a common beat** | The beat is 7.5 s. The number of queries then depends on time, and hardly on load. | Chosen |
| **Each pull request has its own cursors** | A batch had shared them, so one with over 100 checks was read again alone. | Chosen |
| **The look also lists the gates' labels** | The gates are counted only when those have changed. | Chosen |

A push may now hold 54 pull requests on GitHub, which is three queries at once. With 20, six pushes a minute allowed 7,000 an hour. Gitea keeps 20, since it needs several calls for each.

## Results

`python -m benchmarks.github_points --an-hour N`, on the stand-in, with a quota that is already short. One run each, on a crowded machine. The changes were measured only together.

| pull requests an hour | points before | after | REST calls before | after | from the last approval to its report, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 350 | 8.4 | 5.6 | 8.2 | 5.7 | 18 s | 32 s |
| 1,000 | 7.3 | 2.2 | 7.2 | 5.6 | 14 s | 35 s |
| 1,000, with 150 checks | Did not end | 3.8 | | 6.0 | | 37 s |
| 2,500 | Not run | 1.1 | | 4.5 | | 56 s |

The outside script has 12 pull requests, quota to spare and no pace. Nothing waits for a beat there, and it gives 10.2 points in place of 10.8. Its REST calls rose from 7.8 to 9.0, which was not explained.

**The aim of 4 is missed below about 550 an hour**, where a later run gave 4.1. [The reasons](#why-not-4-at-350-an-hour) follow.

**Points are no longer what binds.** REST calls do, near 850 pull requests an hour on the smallest quota. They are writes of check runs, and reads of each branch's log of pushes, and neither can be batched.
The 500 created items an hour bind sooner, if GitHub counts check runs among them. So 4,000 an hour needs an Enterprise Server without limits.

## Why not 4 at 350 an hour

At that rate, pull requests come as often as pushes are allowed, so they have hardly anybody to share with. A traced run of 23 pull requests took 5.5 points each:

| queries | each | why they are made |
| --- | --- | --- |
| A listing and a reading before each push | 1.5 | A promise rests on them. |
| Readings of the heads that a listing shows to be new | 1.4 | They tell whose a commit is. |
| Looks, at one a beat | 1.5 | They queue and report. |
| Listings of the sync, and before queuing | 1.0 | They make up for lost webhooks. |
| The branch's settings | 0.1 | |

With a query for each purpose, the roofline is the first two rows, a look to queue and a look to report: 4.9 unshared, and less only as far as people wait for each other. Two ways to share more were built, and are kept in `experiments/`. Each had one run.

| option | points each | from the last approval to its report |
| --- | --- | --- |
| As it is | 5.5 | 30 s |
| The sync counts its period from anyone's last listing | 4.9 | 28 s |
| A beat of 15 s | 4.6 | 41 s |
| Both | 4.5 | 20 s |

Those times are of one pull request, and depend on where it falls in the beat. A query that holds both the listing and the readings might pass 4. It was not built: the checks need each reading to be no older than its listing, and we know of no promise of that within one query.

Neither option was kept, because **a saved point would only be spent again**. The gate waits for the beat only while it is ahead of an even use of 45% of the quota, and otherwise answers at once. With quota to spare, the same run took 9.8 points each and 14 s.
So on the smallest quota it settles near 2,250 points an hour, which is 6.4 each at this rate. A run of ten minutes that began on that line gave 6.8. The aim stood for a gate that runs out of points, and this one leaves half of them unused.

## What failed

One of those runs made a seventh push within a minute, which the stand-in refused. A trace of another start showed the likely cause: the first leader pushed 4.8 s after the last push of `up`'s check of the host. Only later leaders had left a gap. Now the first does too, which costs a new gate on GitHub ten seconds once.

In the first run at 1,000 an hour, one pull request of 67 was never queued, and a run at 3,000 did not end. The likely cause, which a test reproduces: a required check passed between the first reading and its ruling.
The webhook found no ruling, and so asked for no look, and retries stop while the quota is short. That gap was there before, and a shared query widens it. The next listing now asks for another look. Both later runs ended.

How long GitHub takes over a query for 18 pull requests is not known. If it gives up, each is read by itself.
