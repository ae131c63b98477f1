# The forge's rules hold for tokens, and what can't be judged blocks

## The problem

The gate's push gets past the forge's rules, so only the gate applies them. It did so for reviews and `/merge`, but the `approver`
token, which every developer is given, landed a pull request with 0 of 1 approvals. Newer Gitea also has rules that the gate did
not read. Both were reported to the project; the second was then confirmed in Gitea's source.

## A token's approval

| Option | Outcome |
| --- | --- |
| Refuse the token when a forge is connected | Safe, but `retry` and every bot would need the admin's token. |
| Check the rules once, at approval | A later push, dismissal or `/cancel` would not withdraw it. |
| Check, then approve under a key that names the pull request, and again under the client's key as a repeat | No new field. But a change can end between the two, as a conflict does at once, and the second would then be a new approval that nothing watches. |
| Check, and store the pull request's number with the approval | Chosen. Any later leader finds the link, and withdraws the change as it would any other. |

A token is nobody on the forge. So where only listed people may merge, one of them must have approved the head. `revert` makes a
commit that no pull request has, so it is the admin's.

## Newer Gitea

Only 1.25 could be installed. The rest is from source, up to 28.3, and is tested on 1.25 behind a proxy that changes the version
and adds fields to the branch's rule.

| Finding | So |
| --- | --- |
| From 1.27, an owner or an admin can require workflows. They block even when the branch's own status check is off. No API that shows them was found. | The operator lists their patterns, and nothing is queued until that is done. |
| 28 has `block_on_codeowner_reviews`: for each matching line, one owner must approve. A line that names only the author is waived. | The gate reads `CODEOWNERS` itself. Where it can't tell, as with a pattern that Python does not take, it blocks. |
| The release after 1.27 is 28. | Comparing with "1.x" would have misjudged it. An unknown release blocks, and so does an unknown field of the rule that is set. |

Gitea's merge call could serve as an oracle: with a wrong head it checks the rules and then refuses. That was not built. The gate's own
required status is pending then, which gives the same refusal as a missing workflow, and a mistake in that call would merge.

## "Fixes #N"

Gitea closes issues in its merge call, but not when it detects a merge by itself, and the two race. Detection has to stay on
(see [the bridge](forge.md)), so the gate closes what is left. It does not parse the keywords, which a server can configure. It looks at
each issue that is mentioned, whose timeline has Gitea's own reading. It does so before the status turns green, so a green status shows
that it was done, and an issue that is reopened stays open.

| 60 pull requests released at once, on Gitea 1.25.5; one run each | Issues left open |
| --- | --- |
| Without that step | 47 |
| With it | 0 |

## Found on the way

- A second gate's `connect` deleted the first one's webhook. Each webhook now names its branch.
- A dry run beside a live gate would have written over its statuses. It now writes nothing on a pull request.
