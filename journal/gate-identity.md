# A gate has an identity, and a branch has its own refs

**Partly superseded** by [restores](restores.md) and [confirmed-restores](confirmed-restores.md). The identity and the refs still hold. Pins are no longer renumbered, and a restored copy waits for an admin.

## Problem

0.1.0 kept one fence and one set of pins for a whole repository, and read any fence that was ahead of its store as "I was restored". So a
gate for `release` adopted main's queue and merged it, and a dry run halted the live gate. Those were reported to us, not found here.
A lost reply to a leader's own first fence was read the same way.

## Decisions

| question | options | choice |
| --- | --- | --- |
| How is a branch named in a ref? | Escape the slashes; keep them, and end with a part that no branch can have | `branches/NAME/@fence`. Escaping makes one long file name, which a long branch would overflow. |
| What is an identity? | A name in the configuration; one random id in the store; an id and a copy | An id and a copy. Configurations get copied. With one id, a restored backup and its original would each take the other for its future, and swap the fence for ever. |
| What does a dry run write? | Refs of its own; nothing | Nothing. Its own refs would stay behind when it is deleted. The price is that its queue has no pins until it goes live. |
| Who takes over? | A command that frees the fence on the origin; a request to the refused gate | The request. A freed fence goes to whoever comes first, and the command would need the origin's password. |
| What does a takeover adopt? | The pins; all that a restore does | To take over is to become a restored copy, so it is the same code, and old ids and keys keep their answers. |

## Deleted refs

On some hosts any writer can delete them. By its code, an old leader of 0.1.0 whose lease failed would read the fence again, find none, and push.
Now a landing goes only onto a fence of the same owner and epoch, and a missing one sends the leader through its takeover again.
A landing in doubt is then looked for among main's trailers, and the squash history is linked up again from them.
Each mirror remembers the last fence that it saw, so a deletion usually loses no ending either.

## The refs of 0.1.0

They name no branch. A store of format 1 whose record covers the old fence owns it. For a new store there is only a guess: the old fence is
that of a branch which holds its last landing, and of the origin's default branch if several do. A wrong "not mine" leaves two gates with
separate refs, which see each other's landings as outside pushes. A wrong "mine" is a refusal. Neither adopts anything unasked.

The old fence is replaced, not deleted: an old leader would make a missing one anew. Its pins carry no lease, so a ref takes their folder's name.

Two upgrades of a running 0.1.0 (three coordinators, etcd, an approval a second) ended with all 41 and 26 verdicts right and a clean audit.
In one, the old leader was frozen in the middle of a landing and woken after the move, and its landing was cancelled. In each, three builds were
lost, when `up` restarted workers that had not been drained. The runbook's steps to roll back were run too, and then the upgrade again.

## What went wrong

- An old leader now ends its term when a poll shows a later fence. The test rig's "frozen" leader still polled, so it gave up before its late
  push, and one test hung. Others would have passed without trying the push. The rig now freezes reads too.
- A dry run that takes over has used the same ids as the gate that it replaces. Renumbering only the clashing pins put a child ahead of its parent.
- `up` restarts a node only when its settings or the version differ, and the version had not been raised.

## A gate that is taken over while it runs

A pin has no lease, so the old gate could acknowledge an approval until its next poll, and the new gate lacked it. A test that holds the pin's
push across a takeover showed it. Pushing the unchanged fence with the pin checks nothing, and moving the fence would make approvals and
landings wait for each other. So the leader reads the fence after each batch of pins. If it is unmoved, whoever moves it later finds the pin.
That costs one fetch a batch. The host was too busy to time it: a lone approval took 0.46 s before and 0.41 s after, at a load above 60.

## Still open

- Pins that are renumbered in such a clash go behind the others.

## A copy in another place

A restored copy used to replace its original unasked, wherever it ran. One forgotten setting then stopped a live gate, so the fence now [says where its gate runs](bugs/221-backup-replaces-live-gate.md).
