# Signing what lands

## The problem

An independent, model-run trial turned on "require signed commits" in Gitea. The gate paused, and its only advice was to turn the rule off. It writes its commits
itself, so `commit.gpgsign` had no effect.

## How to sign

One push can hold 500 commits, and each is the parent of the next, so they are signed one after another.

| CPU seconds for 500 signatures | `ssh-keygen -Y sign` for each, as git does | `cryptography`, in process |
| --- | --- | --- |
| Ed25519 | 3.25 | 0.022 |
| ECDSA P-256 | 3.59 | 0.023 |
| RSA 3072 | 4.97 | 0.47 |
| RSA 4096 | 5.97 | 0.84 |

These are single runs of `experiments/signing.py` on a shared machine. We sign in process. `cryptography` was already installed, for GitHub's tokens. It reads the key and makes the signature, and the
framing around that is ten lines, which `git verify-commit` checks in the tests for every kind of key. The `sshsig` package describes itself as verifying only.
The cost is that keys in an agent or a hardware token can't be used, nor GPG keys. With RSA a full push would stop the event loop for much of a 2 s lease, so the writer yields after every 50 commits.

Signing is the last step for each commit, after `[skip ci]` has been reworded. Nothing else had to change. A new leader writes its own commits for a landing that did not happen, a host that lost pushes
gets the same objects again, and a queued revert is kept whole in the store. The audit reads trees, parents and trailers, and does not check signatures.

A revert is signed before it is tested, since under `merge` it reaches main as it is. A trial push has main's own tree. No other untested tree is ever signed, and a test looks through every object to make sure.

## Whose commits the host will take

Both forges verify every commit that a push adds. Under `merge`, one author's unsigned commit would get the landing refused, and that pauses everybody.

| Option | Outcome |
| --- | --- |
| Refuse unsigned commits whenever the gate has a key | Wrong for a team that wants only the gate's commits signed. |
| Look for a `gpgsig` header where the rule is on | A commit signed with a key that the host does not know still pauses the gate. On Gitea, a key that was added and never verified is such a key. |
| Ask the forge's API | Exact, and it is asked again just before the push. Chosen for pull requests. A plain git host has no API. |
| Ask the host, with a push that is bound to fail | Exact on any host that runs its checks before it updates refs. Chosen for every other approval. |

The second way reuses the trial push. An unsigned trial that is refused, beside a signed one that is not, shows that the rule is on. At first that answer was kept for a minute. But whoever turns the rule on tries an unsigned commit at once, and that paused the gate.
Now the gate may ask once a minute and save up ten questions. So a quiet gate asks at every approval, and a busy one costs a host without the rule two pushes a minute.
With the rule on, a batch of approvals costs two pushes, and is halved until the refused ones are found. The gate's own trial is then tried again, so that a host that refuses everything gets no author blamed: those approvals get 503.

An App on a ruleset's bypass list would get past the rule, even with a key that GitHub does not know. So the gate treats it like GitHub's other rules for pushes, and asks for a ruleset that the App may not bypass.

## What is left

- A change with no pull request that was queued before the rule came on, or whose author's key is removed while it waits, still pauses the gate at its landing. A pull request is withdrawn.
- Under `pushes_per_minute` the trials take turns like any push. At GitHub's pace, an admin's approval or a revert can wait about a minute longer.
- GitHub was tried only as the stand-in. Gitea 1.25.5 was real, except that the test marks keys as verified in its database, since only its web page can do that.
