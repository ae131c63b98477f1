# A `/cancel` that was deleted before the gate looked did not count

Known from the project's own records, as a stated limit.

**How it showed.** A reviewer wrote `/cancel`, and it was deleted or reworded while the gate could not read the forge. The pull request landed.

**Cause.** The gate took nothing from a webhook but where to look, and neither API shows the comment afterwards.

**Fix.** A signed webhook for a comment has its writer, its time and its old text. The gate stores each writer's last `/cancel` before it answers the webhook, and puts it back into the timeline. It has its own time, so a repeated webhook voids no later request.

**Test.** `test_a_cancel_that_is_gone_before_the_gate_can_look_still_counts` in `tests/forge/test_spent_requests.py`.

**Cost.** One write to the store for each `/cancel`.

**With lost webhooks.** GitHub lists the deliveries that failed, with their bodies. Gitea's log of activity keeps the start of a comment as it was written. The gate reads these at its start, at each sync and before each
landing, from a stored date on. That costs one call each time, and one more for each edit, deletion or push that GitHub failed to deliver. `test_a_cancel_that_was_edited_away_unheard_is_found_before_the_landing` shows it.
The part for GitHub follows its schema, and has run only on the stand-in. How soon a failure is listed there is not documented.

**Left open in 0.4.0** for a comment that is deleted on Gitea. I wrote that no fix was possible, which was wrong: the gate need not tell the two cases below apart, since it can ask. It now does so after a [blind spell](../blind-spells.md)
(`test_a_cancel_that_comes_and_goes_while_the_gate_is_down_lands_nothing_unasked`). With the gate up, a comment that is deleted within one sync still needs its webhook.
`experiments/gitea_traces.py` asked a real Gitea 1.25, as the gate, for every GET route that needs no more than the repository, the pull request or a user. Of the 102 that answered, four had the text of a `/cancel` that was kept,
one that of an edited one, and none that of a deleted one. So a deleted `/cancel`, which must withdraw, looks like a deleted "thanks", which must not.

| Tried | Outcome |
| --- | --- |
| Voiding the requests on each pull request whose date moved while no webhook came | Not built. It would withdraw good pull requests at each restart, and any later event hides the date. |
| Voiding them for any comment that was edited unseen | Not built. Typos and bots' comments would withdraw, and the log gives the exact text. |
| GitHub's `CommentDeletedEvent` | Read in the schema, and not built. It has no text, so tidying away any comment of a reviewer would withdraw the pull request. |
| Gitea's notifications, with the gate's account watching the repository | Run on 1.25.5. The link to the latest comment turns empty at the deletion, with no text or writer. The next comment replaces it. |
| The writer's heat map | Run on 1.25.5. It still counts a deleted comment, but only by the quarter of an hour, and for no pull request. |
| A date on the pull request that no entry of its timeline explains | Run on 1.25.5. A deleted comment leaves one, but so does an edit of the description, and the next comment hides it. |
| Gitea's log as it is | It shows a comment on a line of the diff like any other, so the gate also looks for it in the timeline. |

That look at the timeline at first let one unreadable pull request pause all landings, as a tester showed. The gate now asks about such a `/cancel` (`test_a_cancel_on_one_that_cannot_be_read_stops_no_other`).

## With the gate up, and no webhook

`experiments/gitea_dates.py` shows what each act leaves for the gate on a real Gitea 1.25, between two readings.

| Act | A new date | An entry in the timeline and the log | A webhook |
| --- | --- | --- | --- |
| A `/cancel` that is deleted | Yes | No | Yes |
| An edit of the description | Yes | No | Yes |
| A mention in a repository that the gate can't read | Yes | No | No |
| A comment, with or without a deleted `/cancel` before it | Yes | The comment's | Yes |

**Fix, where webhooks don't arrive.** If a pull request has had no webhook since it was asked for, a new date that no entry explains makes the gate ask again.
The test is `test_a_cancel_that_comes_and_goes_between_two_syncs_stops_a_gate_with_no_webhooks`. Such a gate now also asks after the second and third acts.

**What has no fix.** With its own webhooks lost, a deleted `/cancel` that a comment follows within the sync leaves just what that comment leaves alone. Where other webhooks do arrive, one that nothing follows leaves just what a hidden mention does.
To ask in those cases would let any comment or mention, by anyone, hold the whole queue and then withdraw a pull request.
