# An audit that can disagree with the gate

## The problem

The gate's own rules decide what lands. A check that replays the record through those same rules can only find
a damaged record, never a wrong rule. And the record alone can't show a wrong push, or a wrong merge that passed.

## What was chosen

The audit keeps its own books from the record's plain JSON, and asks git, the clients and the workers whether they
agree. Where it could, it states a promise in another form than the core does:

| promise | the core | the audit |
| --- | --- | --- |
| Same base | Walks the candidate tree from the present root, and keeps a `void` mark on each candidate. | Lists the changes that landed since the build was planned, and compares that list with the build's own. It keeps no marks, so a missed invalidation shows. |
| The right tree | Trusts the merge that it made. | Merges main and the approved commit again, with its own git commands. |
| A shard passed | Checks the seat and the tree of a result. | Does too, and then looks in that worker's own log. |

The second row is there because the five promises alone allow a merge that undoes earlier work, as long as that tree
passed. A field report describes just that at a hosted queue. Merging again costs little: one `git merge-tree --stdin`
takes all one-change commits.

Carried changes first had about six processes each, and an outside review timed 5,400 of them at 140 s. Now every landing takes its next merge in the same
process, and one `git hash-object` writes the commits in between. Only a landing that then disagrees, or a squashed stack, is merged again the slow way.
For 600 landings of 9 changes on 20,000 files, the merges took 232 s before and 13 s after (one run each, on a busy machine with 32 cores).

"Can't tell" is a third answer, counted by reason. Calling it a breach would make every trimmed log fail. Staying
silent would let an audit of nothing look like a clean one.

## What went wrong

- **A squashed parent on a trimmed record.** To merge a squashed child, its parent must count as an ancestor of main.
  The first version took the landed parents from the record. A test that trims the record at every possible point
  raised a false breach, once the parent's approval was gone. The parents now come from main's trailers.
- **Squashed siblings.** Two changes on one unapproved commit: once the first is squashed, that commit is the second's
  merge base. The audit used an older one and saw a conflict. A randomised coordinator test hit it, and there the gate
  was right. All that a squashed change covered now counts as an ancestor.
- **Pauses for too few workers.** The end of a pause is recorded after the decisions of the same step, so a landing
  can come just before it. The check looks only once the record's time has moved on. It also depends on the pause's
  wording, which is a weakness.

## Considered and not built

- **A missing worker line as a breach, always.** A power loss drops unsynced lines, and a replaced machine takes its
  log along. A line counts as missing only if the log runs from before the build to a later one with no restart between.
- **Reading the origin once.** A landing during the audit would then be on record and not in git, or the reverse. The
  origin is read before and after the record: the first must be explained by it, and the second must hold all of it.
  The first read is only main's id. A copy before and a fetch after walked every pin twice.
