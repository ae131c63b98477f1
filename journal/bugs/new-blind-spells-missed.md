# Three blind spells were not noticed

**Found by** an independent, model-run tester of [asking again](../blind-spells.md), on a real Gitea 1.25.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The gate's calls hung for 19 s and webhooks were lost. A `/cancel` stood for 17 s, was deleted, and the pull request landed. | Only a failed listing began a spell, and a call fails after 30 s. A cut network that comes back sooner fails nothing. | A listing that ends more than `sync_seconds` and 10 s after the last one began is a blind spell. |
| After a restore of a backup from before the first listing, a pull request with a deleted `/cancel` stayed queued, and nobody was asked. A lost store is the same. | An empty store was taken for a first start, which had missed nothing. | With nothing stored, the spell began when the gate was connected, as it already did for heads. A leader that was up at that moment has missed nothing. |
| A hidden head that was dated an hour ahead was queued beneath another pull request. | Its date was after the spell. | A date that is over a minute later than the commit's first sighting frees nothing. |

**Test.** In `tests/forge/test_claims.py`: the `stalled` cases, `test_a_start_with_an_empty_store_doubts_what_has_happened_since_the_gate_was_connected` and `test_a_date_from_after_a_commit_was_seen_does_not_free_it`.

**Cost.** A forge that is very slow now causes questions. So that the gate's own work causes none, the hourly sweep of all open pull requests no longer runs between two syncs.
Once a spell is on record, someone whose clock is fast may be asked about any commit that they push sooner than its date. The 10 s are a guess: GitHub gives up a webhook after as long.

**Fixed later.** On Gitea, neither an edit nor a deletion of a comment moves the pull request's date. Only writing one does. So an older comment that is edited into a `/cancel`, and then deleted or edited back, was missed if all that happened in one outage.
This entry said that a deletion leaves nothing to go by, which was wrong: [the gate can remember the comment](../blind-spells.md#older-comments). The test is `test_an_older_comment_that_is_a_cancel_only_during_an_outage_lands_nothing_unasked`.

**What held.** A deleted `/cancel` behind a later comment, a label or a reader's `/merge`, on a twin that was then closed, in a deleted review, and across an ordinary restore. So did a live upgrade from 0.4.0 with a queue and a stored gap.
