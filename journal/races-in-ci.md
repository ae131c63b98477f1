# Nine failures on a commit that had passed

de9e0c6 passed every test in a clean clone, and then failed nine in CI. They had three causes, and two of those were bugs of the gate. The search for them found two more bugs that could fail a run:
[a 404 at the end of an outage](bugs/new-outage-ends-after-its-404.md), and [a sandbox that meets a deletion](bugs/new-sandbox-meets-a-deletion.md).

## A verdict that never came in an outage

In one run of CI, `test_a_squash_by_hand_whose_lines_main_then_edits_is_not_told_that_it_failed` got no verdict on the stand-in for GitHub, and six later stories on that gate failed too.

The story before it sometimes ends with a change that the last look has refused. If the next story's outage began within half a second of that, [the gate paused for the ended change](bugs/new-outage-pauses-for-ended-change.md).
CI kept no log of the gate, so this cause rests on giving the same symptom. The two stories as they stand passed about 200 times on a slower machine, so I played them in turn with their commits made beforehand.

| Settings | Failures in 8 rounds before the fix | After it |
| --- | --- | --- |
| The usual ones | 1 | 0 |
| `sync_seconds` and `poll_seconds` of 3, which widen the window | 8 | 0 |

Each failure showed the forge's pause. The six later stories failed because the first had left the API down. Now a story that fails prints the shared gate's status, and the next story gets a new gate and a new repository.

## A push that never reached the first page

Four stories waited for a push in Gitea's log of activity, and read only its first page, or its first three. Gitea lists the latest second first, but the oldest first within a second, and the test server's pages hold five.
I replayed the failing story behind its neighbour 60 times. The push came first on the page 52 times, and once it was the sixth action of its second, and stayed on page two. The stories now read every page, as the gate always did.

## A notice that never came

[An old error hid it](bugs/new-old-error-hides-the-cause.md). I suspected a webhook lost by the killed Gitea too, and saw none in these runs.

| The story, up to that notice | Failures before the fix | After it |
| --- | --- | --- |
| As it stands | 2 of 192 | Not repeated |
| With the kill at a random time, and a late webhook | 1 of 144 | Not repeated |
| With the kill during a check of the settings, and a late webhook | 8 of 8 | 0 of 8 |

I read the notices of the first three failures. Each showed the old error and two 404s.

## A second gate that stayed behind

An idle runner takes stories from another's list, so those that share a gate can come in any order. I played the shared stories in reverse, on the stand-in for GitHub, and one failed.
`test_a_gate_leaves_a_command_to_the_gate_of_its_branch` connects a second gate, after which the first names its status `tollgate/main`. The next story that waited for the status `tollgate` timed out.
The gate was right. That story now has a gate and a repository of its own, and its assertions are the same.

## A reserved port that was taken

In two of three whole runs, a job in `test_neighbours.py` could not bind the port that its test had reserved. I suspected the worker's own probe of a port, but it probes only those that a job with the same file of claims has had, and each of these tests has a new one.
They get it by moving the temporary folder. That also gave each a new cursor of ports, which starts at random, so nothing was reserved.

Chance alone would explain one collision in 5,000. But a cursor skips ports that are in use, and those lie just behind the suite's cursor. So any start among them ends at the very ports that the suite hands out next.
With the last 500 ports half in use, 53 of 2,000 new cursors did, and that file reserves over twenty times. The tests that run pytest as another account had a second cursor too. Now `tests/conftest.py` gives them all one.

## A carrier that was never planned

In one of three whole runs, `test_a_change_that_a_later_build_holds_is_shown_as_building` found no change that a later build tests. It sends 24 approvals at once to 8 idle workers, and holds every job.
I suspected the pace of the approvals. Sent together, ten changes shared one build. Sent 0.1 s apart, only one change was carried. Sent 0.5 s apart, the first eight each got a build of their own, the pool was full, and nobody was carried.
The gate was right, since it can't know that more will come. The failed run's record was not kept, so the match rests on the symptom.

My first fix drained the workers until all 24 were queued, and passed three times. An independent, model-run tester then saw it fail once in three runs, by a second race. Nine builds were planned for the eight workers, six of them scouts,
and the carrier was the one that never started. So the test now also has only two workers, for which no scout is planned. It passed 30 of 30 runs on four overloaded cores. Its assertions are the same, and a second such tester found it as strict.

## A hook that held the wrong push

`test_a_bottom_that_lands_inside_its_top_is_not_told_that_it_was_cancelled` failed once in a whole run. Its hook held the first push that named main, and the test then froze the forge. The record shows that the landing began only after that push, so it could never be cleared.
The earlier push was most likely a trial of the host. The hook now holds only a push that brings a change. No assertion changed, and no second reader has checked this.
