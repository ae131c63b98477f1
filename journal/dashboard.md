# The dashboard polls, and draws the queue as cells

## The problem

It must show 400 changes at a glance, stay quick at 10,000, survive a failover, and show titles and logs that
anyone can write. It may load nothing from elsewhere, and the package has no build step.

## Choices

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| How to show the chain | A 22-pixel cell for each change, in rows. 400 take eight rows at a width of 1440. A cell fills as its build runs, so a rebuild shows as a step in the fill. | A row for each change, as Zuul has: 400 are a dozen screens. A graph of candidates: nearly all of it is one line. |
| How to stay fresh | Polls of the public API. A standby forwards them, so a failover needs no code. | A stream of events: the browser would have to repeat the core's logic to know a change's phase. |
| How to draw | Build elements from data, then change only what differs, in under 50 lines. Hover, focus and selection survive a poll. | A vendored framework: a minified file in the repository, for three pages. |
| How to keep text as text | No string is ever parsed as HTML, and the policy's `require-trusted-types-for` makes Chromium refuse any attempt. | Escaping in templates, where one omission is a hole. |
| Where to keep the token | `localStorage`. | `sessionStorage`: each link from a pull request opens a new tab, which would ask again. |

## Figures

Headless Chromium and a SQLite gate on one machine of 32 shared cores, at a load of about 45.

| Queued | New tab to first cell, six loads | The chain's reply | Browser's main thread, each poll |
| --- | --- | --- | --- |
| 10 | 229-312 ms | 5 kB, 15-42 ms | 32 ms |
| 400 | 290-426 ms | 221 kB, 22-77 ms | 52 ms |
| 10,000 | 307-469 ms | 331 kB, 29-115 ms | 54 ms |

The cost is flat because the chain stops at 600 cells. The reply is far larger than the cells need. A slimmer one
would matter with dozens of viewers, which was not tried. Until then a page waits ten times as long as its last poll
took, up to ten seconds.

## What the screenshots showed

- Under a fast replay, "2 min on average, 2 min at most" said nothing. Short times now have a decimal.
- After a drain the tile read "8 of 6 workers busy": a drained machine finishes its builds, but is no longer live.
- A suspect's evidence names builds of other changes, which its page did not lead to. They are links now.

## A thinned chain looked idle

With 460 changes on 60 workers, the first seven in the queue were grey, and the first said that its build was yet to be planned.
All seven were being tested, in the eighth one's build. A change with no build of its own now takes its standing from the nearest
build behind it that could carry it.

## Moving to another coordinator, and long logs

A trial found that a page kept asking its dead coordinator, that a phone hid the state and verdict off to the side, and that a log
showed only its last 500,000 characters, which can lack the failure.

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| How to leave a lost coordinator | Read from another across origins. The page stays as it is, and goes back if that one is lost too. | Send the browser there. The token would have to travel in the address, and a load balancer's brief restart would strand people on an inner host. |
| How to show megabytes of log | All of it, in blocks of 200 lines that the browser lays out only near the screen. The test's log has 80,000 lines. | A window of lines with buttons for more, which the browser's own search can't see past. |
| How to find the failure | In the page: the first line that names the failed test and says that it failed, or else the best line short of that. | An offset from the worker, which old logs and jobs that name no test would lack. |

The screenshots showed an "overdue" mark cut off in the queue's last column. They also showed the report putting 88% of the waiting down to
running builds when all of them were overdue. That is now a cause of its own.
