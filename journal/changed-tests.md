# Checking the tests that the fixes changed

**Partly superseded** by [changed-tests-0.7.0](changed-tests-0.7.0.md). This covers the releases up to 0.6.0. Many of these tests have since gone with their features.

What follows is the checker's own account, and not the authors'.

An independent, model-run checker read the changes to existing tests, the simulator's referee, the audit and the independent check. It also ran each adapted script once on 0.3.0, and each still showed its bug.
The scripts for bugs 56 and 57 are weaker than their originals, so those bugs stay open in part. The others are as strict, or follow a changed procedure.

Most changed tests are as strict, or follow a fix, such as the longer waits that a verdict's proof needs. Some are weaker. The two live fault trials no longer fail when the queue crawls, and the selective one may
withdraw a change to end a pause. A red stand-in, and links across a job's home, had passing tests in 0.3.0, and are now expected failures. All of these are known issues. Three simulator checks that pin no wait were
loosened slightly, and their old forms fail on the new code.

It found no check of lost data or of an untested landing removed. Two checks became looser with their fixes: the independent check accepts a base that the gate made in more builds, and the audit does not
merge again a conflict whose verdict has a note. An exception in the referee was too wide, and was narrowed. The checker did not run the mutations, or the adapted scripts on the new code.

## The changes after 3095f37

A second independent, model-run checker, who wrote none of these tests, read each line that was changed or deleted in `tests/` and `verification/` since that commit.
It also judged [the tests that earlier releases had loosened](bugs/k62-k65-loosened-tests.md).

### Restored

- Thirteen forge stories had stopped playing on real Gitea. Whether a request is spent rests on each forge's own timeline and clock, so they play on both again, and pass. Newer stories that have only ever played on the stand-in stay there.
- The selective live trial had stopped reporting that it withdrew a change to end a pause, and passed in silence. It is an expected failure again when it does.
- One case of undone work, "one of two values", was replaced by another. It still passes, so both are there.

### Still weaker

- That trial is the only expected failure that is not strict, since only some runs crawl or pause. Any breach but `no_crawl` still fails it, and each of its two known issues has a strict test of its own. The failover trial must keep its pace again.
- The random test of diffs excuses a stand-in for any file that the failed tree lacked, and no longer only for a deleted one. That is a known issue with a strict expected failure.
  The excuse now covers one file and not its folder. The test is otherwise stricter: it has probes and squashes, and its blanket mark is gone. Its old form passed on 12 of 12 seeds on the new code.
- A good change behind a withdrawn one, whose package is red, used to land. Its test now pins a pause, since the automatic way out [let a broken change land](bugs/new-companion-holds-good-change.md).
- Under `squash`, a child used to land after a sibling had deleted their parent's file. It now fails, as work that was undone. The old test mends that file instead, and a new one pins the failure.
- The audit's check of a wholly undone squash raised a false alarm, and was replaced. No test of it was deleted, and the new check also sees a part that is missing. But by its author's account it knows only lines that occur once, or a file that is exactly as before.

### As strict

| Change | Why |
| --- | --- |
| The forge stories were lightened | Their order, Gitea's garbage collector, shared gates and the clearing up changed. No assertion did. |
| The random test of stacks tells another story for its seed | The old one left out heads that move unseen, which hid a bug. The new one has them, and people act while the gate is down. |
| Gitea may credit a merge to another than the gate | Only for a merge commit that the test itself made. |
| Two tests hide another comment in place of a `/cancel` | The gate now knows a `/cancel` from its webhook, so that no longer reached the hidden entry. |
| The test of a token's `/cancel` kills the leader before `down` | The test was wrong: `down` released its jobs, and the change could land first. |
| The random test of authors' habits has a new workload and oracle | It adds undoings by hand, checks lines as well as files, and runs the audit. Its old form passed on all 12 of its days on the new code. |
| The trial's outage lasts until a job has met it | The trial was wrong on a slow machine, where no job did. The outage only gets longer. |
| Restores need a confirmation by id, or one more `resume` | They follow fixes, and ask for more. So does the one script that was adapted again, which was read and not run. |
| A dry run's withdrawal of a pinned change gets 503 | It is no longer confirmed, so it can't be lost. Two expected failures became passing tests. |
| A lock in the home needs the whole machine | It covers more kinds of lock than taking turns did. |
| A slow confirmation of content no longer counts against its tree | That limit is gone. Its successor still requires a server that never answers to count. |
| The stories of companions were written anew | The mechanism was replaced. They now end in verdicts, and try 15 outages where the old ones tried one. |
| Tests of a made base expect other letters in its diff | They follow fixes. Each path that showed still does. |
| The test of a withdrawal during a reading holds the forge, and no longer delays it by 7 s | It waits on a condition now, and its assertions are the same. |
| Entries of `tests/mutations` were reworded, moved or given another test | Each check that still exists keeps an entry. |

The checker did not run the live trials. It ran four of the changed mutations, and a test noticed each.

## The referee's excuse for dropped companions

A third independent, model-run checker read the excuse and the stories of `test_hindrance.py`, as of 53d508d, and tried them on mutants. It saw no wrong verdict of the unchanged code. Both were too weak:

- The referee let any pass lack a companion's files once two shards had failed in checks that held it. It asked for no passing control between them, counted a joint check against each companion, and never forgot.
  With a mutant that drops a companion after any two failed checks, one outage landed a broken change in seven stories, and the referee reported no breach. Only the stories' own expectations failed.
- The stories start and end all builds of a round together, so they try no overlap. Each of four conditions of the rule could be removed alone, and all stories still passed: that the control starts after the first failed check, that it ends before
  the second starts, that it shows the same files, and that the two checks are of the same companions. The rewrite had also dropped the only story about flakes, with no successor.

## The mutations since 0.3.0

The same checker compared the two catalogues entry by entry. They had 470 and 655 entries. Of the 18 that are gone:

| Entries | What became of the check |
| --- | --- |
| 7 about controls and outages | The proof of a verdict replaced that code, and has nine entries. |
| 3 about a void failure's base | Failures are now kept by change, with entries such as "a void failure bars a newer base". |
| "bare main shows nothing", "a control's copy may yet pass" | Like checks still existed in `core/apply_doubt.py`. They have entries of the same names again, and a story notices each. No story noticed the removal of a third, for a copy that has already passed. It now has a story and an entry. |
| 2 of the forges, 2 of ports | The code was deleted with bugs 41 and 78. "what can't be read is held" guards what replaced the first two. |
| "a restore checks the file first", "no variable holds the password" | Other entries guard the same checks: "a backup must be whole" and "no variable holds a token". |

The changed entries of `core.py` and `forge.py` follow moved or reworded code, and remove no less than before.

Three older mutations had gone unnoticed. None of the checks is redundant, and a test now notices each:

| Check | Why no test noticed, and why it is needed |
| --- | --- |
| A refusal needs a whole main | The test's hole was just below the tip, where git's exact walk now fails by itself. Git 2.39 and 2.56 both pass over a deeper one that the commit graph lacks. |
| A key that was just added is taken | Admission itself no longer adds a key in mid-batch. A leader that puts its fence back does, from its pins. |
| An older fence is noticed | The repair of endings had hidden it. Without it a landing would build on the older fence. |

## The changes after 53d508d

The third checker, who wrote none of these, read the changed tests that their authors had listed, and the assertions that were deleted elsewhere in `tests/`. It ran the old stories of selective jobs and of diffs on the new code.
It did not run the authors' mutations. It wrote the changes to `verification/` itself, so this review does not cover those.

| Change | Judgment |
| --- | --- |
| Debts replaced companions, and `test_borrowed_files.py` replaced `test_hindrance.py` | Stricter. It tries flakes again, and outages under every policy. The old stories that now fail pinned files that a build borrowed in advance, or were known issues. |
| The referee's excuse | The old one is gone. Its successor at first excused a failed build's whole diff after any one failed control. That was narrowed, and then deleted with the exception that it served, so the referee has no excuse left. |
| The one exception to promise 4 | It let a broken change land if the change ahead was withdrawn during an outage's pause. The review showed that in a story. The exception is gone, and that story passes. |
| Three stories of a pause now queue their good change only once it has begun | Looser: a change that failed behind the withdrawn one no longer lands by itself. That is the price of the row above, and a known issue with a strict expected failure. The stories of the exception itself went with it. |
| Three stories of carriers that borrow are gone | So is that mechanism. The story in which a carrier that shows too little lands nothing remains. |
| The selective live trial | It keeps its two expected failures that are not strict, for a crawl and for a forced withdrawal. |
| The referee no longer counts a merged commit as covered | It follows the rule that an approval never brings back what main has lost. |
| The random test of diffs | Stricter: it excuses no stand-in. The test of a probe now asks only for a superset, which is looser, and follows the fix. |
| A failover is compared with the calm day over the same time | Looser, in a check of wasted builds only. Its check of verdicts is the same. |
| A thin chain may cost 1.05 runs a change, one story takes 14 runs for 12, and two simulated waits may be longer | They pin savings that fixes removed. |
| A backport's status must not be green, and need not be empty | As safe. The test no longer restarts the gate, which is stricter. |
| The forges' expected failures, and that of a lock in the home | Each became a passing test, or a narrower expected failure beside one. |
| The adapted script for bug 36 | It differs in one line, which also reads the status `tollgate/BRANCH`. It was read and not run. |

Each known issue in the README has a strict expected failure, and each of those failed by its own assertion when run without its mark. The reverse holds too, with `test_shortfalls.py` named as a whole.
Some lines name more triggers than their test plays: a private fork, a renamed branch, a lock in a tool's folder, and a lint of changed files.

Someone who wrote none of `verification/` read the changes to its existing checks, and ran only the suite's trials. Most are widened only for a story that is new: an undoing, a commit that main lost, a switch of merge method, a hold, or the gate's own revert.
Two are wider than their stories need. `answers` no longer judges a 409 to any approval that has an `after`. `job_base` does not judge the base of any build that began between a backup and its restore, and that nobody read. `drains` is stricter, and five checks are new.

## The changes after c7d24d7

Another independent, model-run checker, who wrote none of them, read every change to an existing test up to 9aff087, and those of ce28cbd and b1f66da.

| Change | Judgment |
| --- | --- |
| The longest wait after outages may be 7.1 runs, and not 7 | Weaker, in all six cases, though only the long outage needed it, at 7.06. The other four have 7 again. For the long one, 7 is a strict expected failure in `test_shortfalls.py`. |
| `test_what_a_fix_owed_is_shown_by_those_behind_it` | Stricter after the restore: the diff must show all of the failed one, besides the owed test. It no longer asks that the failed build showed that test. That pinned the lending of debts, which a fix removed. |
| Three stories of lent debts became one | They follow that fix, and the new one pins its opposite. The old forms fail only because the carrier lands nothing, or by a name that is gone. A simulated day notices the removal of the rule that replaced lending. |
| The selective live trial has two expected failures in place of two warnings | As strict, since neither fails a run, and it is easier to see. It stays weaker than in 0.3.0. The marks can't be strict, since only some runs crawl or pause. Any other breach still fails it, and both issues have strict tests elsewhere. |
| The outage of a job that selects modified files has a second case | Stricter. The first case's set-up changed too, and its old form still passes. |
| A bottom's return to a known head plays on both forges, and its mutation on Gitea | Stricter. The test notices the mutation. |
| A third lock that goes unnoticed | It adds a strict expected failure. |
| Two tests pass over a child that ends meanwhile | Their assertions are the same. One became less steady: see below. |
| A story replaced seed 940205 | As strict. It fails without the voiding of an arrival's candidates. The referee now accepts one more cause of a conflict, a commit that main has lost, and also forbids its landing. |
| The retry after a loss that no leader saw | Stricter. It was an expected failure, and now passes two ways, with the refusal's words. |
| The retry with older commits back, and a failure before the upgrade | Stricter. Each keeps its case and gains one. All three tests notice the mutations that were run for them. |

### Two tests that failed once

Their messages were lost. The old and new form of each ran 500 times beside other load, 400 of them with 24 at once on three cores.

- `test_the_container_dies_with_its_build` failed twice in its new form, and never in its old. The guessed repair read every process of the machine, and so met [a fault that `down` had too](bugs/new-down-meets-reused-id.md).
- `test_reading_goes_on_after_the_death_of_its_git` never failed. Either old form would fail if a child ended between the listing and the look at it, but no run showed that. The tests of git, the workers, the pool and the store leave no child behind but idle reapers.

So the first failures are still unexplained. Both tests, and two more with the same listing, now use `descendants_with`, which passes over any process that has ended. The two then passed 500 of 500 runs each, 24 at once.

`test_an_error_in_archiving_is_shown_and_ends_no_term` timed out once in a full run. It waited for a snapshot, which only new records bring on, and the last one had begun just before its change ended. With that window widened, it failed 22 of 40 runs. It now makes records while it waits, and passed 40 of 40. What it asserts is the same.

## The last review

An independent, model-run tester of the fixes wrote this.

I read every change to an existing test in `tests` and `verification` from 9aff087 up to 5edbca1, and wrote none of them. No test was deleted, and `verification` is unchanged. The judgments come from reading, unless a row says that something was run. New tests are not judged.

| Change | Judgment |
| --- | --- |
| The mutation "a second push keeps them too" moved to `apply_debts.py`, and now names only `tests/stories/test_selective_jobs.py`. | It follows a fix, but is **weaker**. When it was run, that file did not notice it, so the mutation run exits 1. The simulation's storms do notice it, so the entry should name them, or get a story. |
| The mutation "what landed before a push is shown" moved to `apply_debts.py`. | It follows the same fix. It was run, and a story notices it. |
| Seven other mutations quote changed source. | They follow the code, and each still removes the same check. The two that were run are noticed: "a past head is learnt" and "git tells what an unreadable pull request holds". |
| Three mutations of the forges name another test: those of the forge's clock, of a ring, and of an unreadable pull request. | They are as strict, and the old tests remain. Only the last was run. It now names a unit test in place of a whole gate. |
| The restored plots' queue lengths no longer have to be exactly `[1]`. | It follows the fix that restores earlier lengths. Each length must match the counts, and the last must be 1. |
| Two tests of twins go through borrowed files, and no longer through `as_twins`. | They follow the fix that removed that option. Their assertions are the same. |
| A story replaced seed 940205. | It is as strict for its subject, since it asserts the voiding itself, and that has a new mutation. It no longer plays that seed's other faults. |
| The simulator's referee, which lies outside `tests`, accepts a conflict for a commit that main has lost, and reads a failed build's diff from any of its offers. | The first follows the gate's documented rule, and the referee now also forbids such a landing. The second lets it judge a build for which it found no run before. |
| The longest wait after outages is under 7 runs again in four of six cases. | It is stricter. Both cases of the long outage keep 7.1, which is still weaker than the earlier 7. Only the one without a selective job has a strict expected failure at 7. |
| The test of an error in archiving pauses and resumes the gate while it waits for the notice. | It has the same assertions and time limit, with a slightly easier workload. It no longer asks that one ending alone brings on a snapshot, which was a race. |
| The retry after a loss that no leader saw is no longer an expected failure. | It is stricter. It plays three ways, and checks the refusal's words. |
| A head that came and went while the gate was down, by an author who hides her activity, is no longer an expected failure. | It is stricter, and follows a fix. |
| The retry with older commits back gains two cases with a new leader. | It is stricter. It also asks that an unrelated retry works, unless the host has purged the lost history. |
| The failure from before an upgrade gains a case in which the first change is withdrawn. | It is stricter. Its old snapshot also clears `newest_endings`. |
| The stories of undone work gain two undone cases and two kept ones, and their helper says when the parent itself is queued. | They are stricter. No earlier case queues the parent, so those are unchanged. |
| The expected failure for stand-ins gains a lint of changed files. | It is as strict. It records one more form of a known issue, and the older cases are unchanged. |
| Four tests find child processes with `descendants_with`. | They are as strict, and their assertions keep their meaning. Three now look at all descendants, and the container's test also matches the argument of `sleep`. |
| Helpers in the tests of the pool, the store, `up` and git over HTTP take `FileNotFoundError` for a process that has ended. | They follow the fix of `down`. No assertion changed. |
| The steps of a take-over and the breaking of a timeline became helpers. The audit's story can leave a file out, and the fake forge has `outlines`. | They are as strict. The existing tests' assertions are the same. |

The mutation in the first row now names the storms again. After this review, one new test of moved files grew from 60 files to 101, to stay above a new limit. Nobody else checked that.

## From 5edbca1 to de9e0c6

An independent, model-run reader who wrote none of these changes found that none weakens a check. No test was deleted. New tests are not judged.

| Change | Judgment |
| --- | --- |
| The test of files that are moved in two commits has 101 files in place of 60. | It is as strict, and stays above the limit, which rose to 100. It was also run with 60, and passes. |
| The test of a release that deletes the last news file became a helper with two tests. | Its steps and assertions are the same. The second test is a new expected failure. |
| The test of a queued part gains a case in which the whole is closed. | Both earlier cases keep their assertion. The mutation that names it was run, and is noticed. |
| The mutation "an answered refusal holds up nothing" quotes changed source. | It removes the same check. It was run, and is noticed. |
| The mutation "a second push keeps them too" names the simulation. | It is stricter. It was applied, and both a storm and the new story notice it. |
| The fake forge of the claims has a time of opening. | It is 0 in the earlier tests, so they judge what they did. |

## Squashes, bases and the job's shell, since 0.4.0

An independent, model-run tester who wrote none of these changes read them against f361fab. It also ran the old `test_undone_work.py` and `test_dropped_work.py` on the new code, to see which deleted cases still hold.

### Restored

| Change | Judgment |
| --- | --- |
| The seeded stories of undone work no longer asked that anything lands. | Weaker: a gate that refused every child passed them. A child must now land whenever plain git merges its parent into main without a change. |
| The audit's seeded test of false alarms moved to other stories, which have no repeated lines or modes. | Weaker. The audit must now agree with the gate on the old stories too. |
| The oracle of authors' habits allows a refusal for an edit of the next line, or for a moved file. | Wider than the rule, since it never asked git. For a branch with one merge base, plain git must now also fail to find the parent's work. Ten seeds of each play pass. Its checks of landings had not changed. |
| The cases of a large file, of a file that came back, moved and went again, and of the audit accepting a refusal for a file that came back and moved, were deleted. | They still held, and are back. |
| The case of a submodule was deleted, and a file that came back, moved and was rewritten now lands. | Both follow the rule, but nothing pinned the new outcome. One test now undoes a parent's move of a submodule, and another lands that child. |

### As strict, or changed by the new rule

| Change | Judgment |
| --- | --- |
| Cases in which someone edits at or beside the parent's lines, or moves its new file, are refused or deleted. Five tests moved such an edit away. | They follow the rule. Four of the kind are pinned as refusals. |
| A deleted line that comes back in another place now lands, in the gate and the audit. | Looser, and by the rule: git merges the parent again without a change. It is pinned. |
| The tests of advice run the advised command, and no longer merge main. | Stricter. One test still merges main after a blind merge. |
| Three expected failures pass, since their jobs judge by the true base. Two others now pin a wait and a conflict. | Their assertions are the same, or pin a stated limit. A job that judges by `origin/main` pauses as before. |
| The test of a job's diff compares the recorded base with the true base. | Slightly looser, and right: a build behind a failed change may get a made base. |
| The referee and the audit skip two checks of diffs under `runs_all_tests`. | They follow the declaration. The audit also skips them before the first edit of the jobs in a trimmed record, where it can't know. |
| The test of cached results was replaced, and a verdict names the last failed test. | Stricter, with real Go and Turborepo. The variables for Nx and Pants are checked by name, and no longer by value. |
| Chunk sizes, a pretended old release, a moved plugin, and reworded mutations. | No assertion was weakened. The mutations were read and not run. |

One outside script, for the audit of a trimmed record, never ended. It filled the record by repeating one pause, which now writes nothing. A copy that pauses and resumes in turn shows that the audit still holds.

## The ladder

An independent, model-run checker, who did not write the ladder, read each edit of an existing test in the commit that brought it. None weakens a check of safety.

| Change | Judgment |
| --- | --- |
| A break under `wide` takes four failed chain builds and twelve failed rungs, where it took three builds. | Stricter. |
| A break of a flaky test needs twelve builds that failed it, of any kind, where it needed twelve chain builds. | It follows the rule. Each must now have failed, and the referee still demands a failed chain build and a later control. |
| A job whose tests move between shards may take 2.75 runs a change, where it had 2.5. | Looser, on cost alone. Its limit on the wait is the same. |
| The test of the window looks after 2 and 3 runs, and no longer after 2.5. | As strict. The old form was run: no chain build is live at that moment, so it had nothing to measure. |
| Sentries are left out of the builds that the policy must know of. | It follows the design: the policy draws nothing from them. |
| Two expected failures moved among the passing tests, and three mutations were reworded. | Their assertions, and the checks that they remove, are the same. |

The checker changed two things in the referee. It no longer holds a failure under `runs_all_tests` against a landing after that declaration was taken back, since the gate keeps no debts from then.
It also orders a deciding build and its control by their records, since the storm moves the clock. The storm's calm now ends every pause, where it raised an error if there were two.

## The forge's stories that moved into memory

An independent, model-run tester, who wrote none of them, compared each story that left `tests/forge` since 0.4.0 with its successor, and read the changes to the forge's mutations.

### Restored

- Four stories play on both forges again, since they rest on what a forge reports: a reopened pull request's close, a `/cancel` on a twin that is closed at once, the middle commit of a closed bottom, and a dismissed approval before a change of target.
- A middle commit whose change an admin withdrew had no successor, as the queue in memory ends nothing. It is back on the stand-in.
- Four checks were lost on the way, and now run in memory: a layer that is retargeted before it is closed, the refused commit after an approved amendment and a push, a second failure's own comment, and a retargeted pull request whose whole log leaves no doubt.

### As strict, or changed by the new rule

| Change | Judgment |
| --- | --- |
| The other stories of stacks and requests run in memory. | They have the same outcomes. Those of stacks see the obstacle and not the withdrawal, which one real story still shows. |
| Ten withdrawals play in one story. | The assertions are the same. |
| Two stories answer with `/merge`, and one makes its commit 2 s later. An unreadable bottom's top gets 409. | They follow the rule that the gate asks. Nothing lands that did not before. |
| Another person's commit, and an innocent one beside a renamed branch, are no longer asserted to be free. | Looser about needless questions, and by the rule: nothing is guessed. |
| Three expected failures became limits. Two pin today's outcome, and the story of a `/cancel` that comes too late stands for the third. | The manual states all three. The squash by hand accepts either of two endings, as the manual does, and checks main's content. |
| The mutations name stories in memory. | Two went with their code. The others were read, and not all run again. |

## The last changes before 0.5.0

An independent, model-run checker, who wrote none of these, read them against f361fab. None removes a check of lost data or of a wrong landing.

| Change | Judgment |
| --- | --- |
| The people in the random test of stacks answer the gate's questions. | As strict about what lands, since they answer only for what was already cleared. Looser about needless questions, which used to time out. Two stories of failovers still require that nobody is asked. |
| The rate that is learnt in a storm of flakes must pass 0.1, where it had to pass 0.12. | Looser, on tuning alone. By its author's 18 seeds, the mean fell from 0.133 to 0.124. The storm must still fail nobody. |
| The fake job declares `runs_all_tests`. | No assertion changed, but the older tests of the bench, the real day and GitHub's benchmark no longer play a new gate's default. One small new test of the bench does. |
| The referee keeps no debt from a time of `runs_all_tests`. | Looser only once that declaration is taken back. It follows the gate, whose manual says that a false declaration may land a broken change. |
| The referee orders a deciding build and its control by their records. | Stricter: equal times used to pass. |
| The storm's calm ends every pause. | As strict. Old seeds draw the same numbers. |
| An aim about a new leader's cancellations is an expected failure again. | It is as in 0.4.0. |
| The policy's recorder need not know a ladder's single shards. | It follows the design, and still asks for the exact set. |
| Half of a test of an ailing cell went with the code for workers of 0.3.0. | The other half keeps its assertion. |
| Moved modules, the number of the format, two helpers, a script outside the tree, and a second case of a pass that waits. | The assertions are the same. |
| The oracle of merges allows the refusal of a blind merge of main. | Looser about refusals, and by the rule. Plain git must show the blind merge. |
| Reworded mutations. | Five were run, and a test noticed each. The two about making way were only read. |

It also ran the outside cases. Five can no longer tell as they are written, and each holds as a copy that changes only this:

- Those of bugs 55, 57 and 61 name the pause that they end. The checker wrote the first two copies, and nobody else has read them.
- That of a trimmed record pauses and resumes in turn. With the audit's fix removed, the copy shows the bug.
- That of bug 99 waits for all threads of a killed node. On a busy machine they held its port for up to 50 ms after it looked dead, so the script's own `bind` failed. This copy is the checker's too.

## The rebuilt policy, shared pushes and short runs

An independent, model-run reviewer, who wrote none of them, read the changes to existing tests, referees, audit checks and mutations from 3643e55 to d68253c.
No test of a whole queue has a looser limit on waits, or on which changes fail, and no story of an outage was edited.

### Looser

| Change | How |
| --- | --- |
| Three cases of blame are expected failures: two nameless culprits, two culprits in nearly every scout, and a change that a later one mends. | The old policy passed them. The rewrite had dropped one and eased two, and the review brought their inputs back. [All three pass again](hunts.md#a-second-defect), unchanged. |
| Blame may be less sure: 0.97 for 0.99, 0.75 for 0.9, and for a pair in a project 0.9 or 0.75 for 0.99. | On tuning alone. |
| A failover may move the learnt flake rate by 5%, where it had 2%. | It is a fault test's limit, and seed 1 is 2.7% off. That was [a real fault](bugs/new-old-builds-hold-later-landings.md). It is fixed, and the limit is 2% again. |
| After a failover, the policy must know the running chain builds, and none that has ended. | It had to know the exact set of live builds, scouts included. |
| Checks of the old policy's insides went with it: the alibi of a job that names every failure, the learnt delay, a build that ends as its tree lands, a hypothesis that is chosen once, the shape and least number of lone scouts, and five expected failures. | They have no direct successors. The order of imports inside the policy is also checked less. |
| The test and the mutation "only a pass clears another partner" went with their code. | The test that a failed change names its partner is unchanged. |
| The reverse rolling upgrade takes the cells first. | Workers before cells is no longer played, since a new worker can't attach to an old cell. The runbook already had the cells first. |
| No story of `test_ladders.py` notices the mutation "a red spell ends a complete ladder". | At 3643e55 one did. After the review, the story gained an assertion that notices it again. |
| The audit of a short ladder does not look for two failed sentries in a row, or for different bases, and it trusts the record's number of machines. | It checks the first two for other ladders. The referee checks all three. After the review, the audit gained the first two. |
| The masking test repeats two words a quarter as often, in the same two seconds (a263a5c). | On speed alone: masking them may be four times as slow. |

### As strict, or changed by the new rule

| Change | Judgment |
| --- | --- |
| The referee counts a timeout on a shard that a new leader took over (a263a5c). | As strict. It must be a real timeout on the build's own seat, and must still repeat on another machine. |
| The referee and the audit accept rejections within a push. | Each faces the old checks on its exact prefix, and must take effect in the push's order. |
| They accept a moved shard and a short ladder, and the audit a build that a CI lost. | These are new rules, each with its own checks. Other builds face the old ones. |
| The referee remembers which paths can land. | As strict. |
| The simulation compared long queues only now and then. | Restored: it compares them at every step. |
| Runs in turn must be whole, and may not overlook a ladder. No build may stay on top of a failed change. Six nameless days check who fails, where one did. | Stricter. |
| The cluster's ladders name their tests by a pattern. | As strict. It keeps them on whole runs. |
| An upgrade compares debts by id and drops a removed field, a restore's time limit is rounded to 0.1 s, and shared looks ignore when they were read. | As strict. |
| Renamed insides of the policy, two expected failures that now pass, rigs, stand-ins and added cases. | The assertions are the same, or more. |
| Other reworded or replaced mutations. | Nineteen were run, and a test noticed each. The rest were only read. |

## Shared proofs, ladders from 40 builds, and several gates

An independent, model-run reviewer, who wrote none of them, read the changes to existing tests, the audit, the referees and the model of verdicts from c28f03d to 9e6f226.
No check of lost data or of an untested landing is weaker. The old forms of eight changed stories and policy tests were run on the new code. Those that fail do so on an order of builds, a cost, the list of flakes, or a rule that changed, and none on a wrong verdict.

### Restored

- The stories' list of a ladder's builds left out witnesses of bare main, which loosened two checks that no build is left, and a limit on the pool's share. They pass without that filter, which now stays only in the story of a withdrawn partner.
- The story of a hang during a red main had moved from 60 workers to 32. It now also plays with 60, where the gate must pause within 13 failed controls, against 4 in turn.

### Looser

| Change | Judgment |
| --- | --- |
| The audit and the referee accept two timeouts 0.05 of a run apart, where they asked for 0.2. After a silent sentry it is still 0.2. | It follows [the new rule](cost-of-a-proof.md). Its author's model gave no wrong verdict in 33,500, which the reviewer did not repeat. |
| They accept a deciding build that began before its control, unless a control failed alike. The audit accepts a scout as the second outright failure. | Both follow the rule, and stories pin what is left. The deciding build must still be a failed chain build. The referee and the audit count any earlier build of the prefix that did not fail, a cancelled one included. |
| Under `runs_all_tests` they accept a chain build as a control, and a sentry of bare main with the control as witnesses. | Doctored records check both limits. The first is argued and not modelled. Only builds of main have their caches of results turned off, so it rests on the declaration, as the queue's witnesses do. |
| A failover test ignores the chain builds of rounds that forked other futures, a tenth of all. | It is a fault test, but its old form no longer measures the failover: 60 builds are given up without one, and 73 with one. It gains a check that no broken change is expected to land. |
| A test that fails half the time gets 48 changes in the smallest pool, where it had 24. | An easier workload. With 24, seed 7 no longer lists the flake. It concerns the list alone. |
| Runs per change may be 2.65, where they had 2.5. A scout of only broken changes may be cancelled before it starts. | On cost alone. |
| The audit reads a worker's log only from its first line about this gate. | It skips a result with no line before that one. The check of one build at a time still covers all gates. |

### As strict

| Change | Judgment |
| --- | --- |
| Ladders begin at 40 builds. | Every story was run with a counter. Of the old ones, only the storm of flakes now judges at 40 to 99 builds, with the same limits. Fifty storms under `classic` fail 59 changes for tests, all in turn, where they failed 61. The model's rows use 39 and 300 builds, with none between. |
| The story of worthless builds has 39 builds, where it had 40. | It pins the order in turn. With 40, its check that the workers are freed still passes. |
| The red spell that drops a complete ladder uses a job that names no test. | The old workload moved to the next story, which asks for the same verdict. |
| The stories of witnesses turn an idle pool's own witnesses off. Wasted time counts seats. | The assertions are the same, and the sum is still exact. |
| Short ladders need failures in the test's usual place, and shared sentries count against a ladder. A failover may move the flake rate by 2% again. | Stricter. |
| The storm's check of stalls leaves out a pause that has ended. | It demanded the bug, and measures the pause by itself. |
| The simulator copies the gate's queue into the referee's now and then. | Only just after finding them equal, which it does at every step. |
| The test of one webhook checks the exit status of `connect`. | Stricter. |
| Renamed insides of merging, packs and cells, expected failures that pass, and reworded mutations. | The assertions are the same. Planned merges are compared with git too. The mutations were read, and not run. |

The reviewer's own edits have had no review. Two expected failures of [replayed results](same-job.md#a-second-replay) now ask that main fails with the remedy, where they asked that it sees the outage, and a second replay is no longer a pass.

## A ladder's failover, the fake CI, and replayed results

An independent, model-run reviewer, who wrote none of them, read these edits, from 26011f5 to 6715077. No check of lost data or of an untested landing is weaker.

### Restored

- The fake CI in `tests/ci/rig.py` had come to accept a 404 for any report, if the gate then deleted that branch. Every test uses that loop, so a gate that forgot a build, and made another, would have passed. It now accepts one only in the test of a restore, and only for a branch that was there when the restore ended.
- `test_a_layer_that_is_aimed_at_another_counts_even_once_that_branch_is_gone` had moved to the end of its file, with the same assertions, because it blinds the gate that the next story shares. That was as strict, but not steady, since runners take stories from each other in any order. It now has a gate of its own.

### Looser

| Change | Judgment |
| --- | --- |
| `test_a_ladder_outlives_a_landing_and_its_leader` no longer asks that the new leader planned the second failure. | It follows the rule that a rung which fails outright is that failure. The test still asks for the same ladder, the old leader's control, a later failure, and a sentry and a proof from the new leader. The audit asks for witnesses if that failure began before the control passed. The test no longer shows that a new leader's own rung can be cited. |
| `tests/simulation/slow_origin.py` also kills the leader after its storm. | It has more faults, with the same seeds, the same draws in the storm, and the same limits. But its landmark, a death among a push's records, may now be met after the storm alone, under any policy. So the test would not notice a storm that no longer reaches it. |

### As strict

| Change | Judgment |
| --- | --- |
| `test_result_caches.py` and `large_tools.py`: two expected failures now ask that main fails with the remedy. | Stricter. The shared check now asks that main's build fails, where it only read the output. Each has a new case that follows the remedy and sees the outage. The Gradle cases were read, and not run. |
| `forge_of` in `test_gitea_ways.py` gives its forge a made-up standing. | No assertion changed. In these tests the standing only leaves the gate's own comments out of a pull request's list of comments, and no gate writes any. |

The reviewer's two edits have had no review.

## A rung's pass, and hangs

An independent, model-run tester, who wrote none of them, read the changes to existing tests, the referees and the audit from 6715077 to 7dd7ee9. It ran neither them nor the mutations.
No check of lost data or of an untested landing is weaker, and no test that an outage fails nobody changed its assertions.

### Looser

| Change | Judgment |
| --- | --- |
| The referee and the audit accept a whole ladder in which the suspect passed. A change that passes one rung in five now fails, and the story of a shrinking pool has more passes. | It follows the new rule. Both ask for at least 13 whole passes without the suspect. A short ladder still allows no pass. |
| The referee counts a first timeout from its silence. | It then asks for two more timeouts, two passes and a later silence, as the audit does. |
| The referee lets a short ladder's deciding build end for any reason, if it named the test. | It follows the rule for a job that fails and then hangs, but is not limited to timeouts. |

### As strict

The fake CI, the mapped edit, the messes of a checkout and the day that fails and then hangs are stricter. The false pass under `links_per_run` went with that setting. The rest are renames, rigs, and mutations that follow their code.

## The outside checker's ladders and shared pushes

An independent, model-run tester, who wrote neither the gate nor that change, reviewed the four checks in `verification/` that were loosened for 0.5.0. It read the promises and the proof's source, and doctored ten records. All ten passed the check that should have caught them.
They are now in `tests/verification/test_mutations.py`.

| Check | What passed it | Now |
| --- | --- | --- |
| `in_turn` | Under `runs_all_tests`, a verdict that one outage explains. Any pass that overlapped the failures was a witness, even one that had got by before the outage, or got there after it. | One pass must run between the starts of two failing builds, and one must begin between a failure and the later start. |
| `in_turn` | A ladder's order in a pool of 40 to 99 builds whose job names no tests, where the promise is runs in turn | The record says whether the job names tests. `ladders` uses that too, so it now also holds from 40 builds. |
| `controls` | Under `runs_all_tests`, no control at all, since the old pass that had landed the change ahead counted. So did a scout. | Only a chain build that began after a first failure stands in. The new `control_after` took a pass of any tree, and now follows the same rule. |
| `exact_prefix` | A failure that still read as queued after the next push, if nobody had read the landings of its own | The next push ends the allowance. |
| `queue_order` | A later failure that showed while an earlier one in its push read as queued | No later change may read as ended by then. |

Two allowances were kept. Any rung may be a ladder's later failure, since a whole control still lies between two failures. A failure at the head may read as queued until the next push is confirmed, since the API shows no ending before the origin has it.
No check looks at sentries, or at the margin of a fifth of a run between starts.

The reviewer also loosened one check. `whole_diff` reported a child that undid its parent under `runs_all_tests`, where the manual promises a real base and no wider diff. It then skipped such a job, and `job_base` refuses any made base for it.
The next section reviews that, and two more allowances that the reviewer proposed.

## Three loosened outside checks

Another independent, model-run tester reviewed those edits, with the manual and the proof's source. Each of the three checks had reported a gate that worked as designed, but each remedy allowed too much.

### `control_after`

One run of `test_live.py` failed it. A control's job had reported its pass 74 ms before the deciding failure, and the gate got the two results in the other order, 129 ms apart. The proposed remedy allowed a second, which is two runs in that test. It was dropped.

The manual says that a control must pass after the deciding failure, and that no promise depends on a clock. The gate goes by [the order of its records](controls.md), and runs the last control beside the deciding build. It can't know which of two jobs on different machines ended first.
The check took a job's report for the time of the pass, though that is only the earliest time that the build can have passed. So the check was wrong, and the manual should say which order it means.

The gap is not mere chance. To rule out a shutdown, a worker holds the pass of a job that catches SIGTERM for at least 0.5 s, and a failure for at least 0.1 s. At the test's pace, the median pass took 0.52 s from its report to the gate.
So the last control's job may really have ended before the failure, by as long as its result was held up. A bound on the job's true end would therefore still fail this gate. The guard against a single outage does not rest on that order, and `in_turn` still checks it by the jobs' own times.

The replacement allows no time at all. A failing job prints nothing until the recorder answers its report. Before it answers, the recorder now reads each control that has reported a pass and has not been seen to end. If the gate shows it as passed, it surely came first, and does not count.
Otherwise it counts only if it is later shown as passed, and never as running after the verdict. In a pool too small for ladders, its `ended_at` must also be no earlier than the deciding build's. A read with no answer delays the failure by a second, and leaves only those conditions.
Seven new lies fail the check, and in each the report is only 74 ms early.

A mutated gate took any passed control for the last one, with `later = iter(passed)` in `proof.find`. It still starts last controls, so only some of its verdicts come too soon. All runs had the test's 8 workers and jobs of 0.5 s. This is every run, with the breaches that each form of the check finds.

| gate | load | verdicts by tests | as it was | with a second | replaced |
| --- | --- | --- | --- | --- | --- |
| Mutated | That of the first test in `test_live.py` | 1 | 1 | 0 | 1 |
| Real | The same, and controls exit 0.4 s after their report | 1 | 0 | 0 | 0 |
| Mutated | That test's stories for 70 s, with a killed leader | 2 | 1 | 0 | 1 |
| Mutated | The same, and controls exit 0.4 s late | 2 | 0 | 0 | 0 |
| Real | The same | 2 | 0 | 0 | 0 |
| Mutated | Only broken changes | 26 | 6 | 1 | 6 |
| Real | The same | 26 | 0 | 0 | 0 |
| Mutated | Only broken changes, and controls exit up to 0.6 s late | 26 | 6 | 2 | 5 |
| Real | The same | 26 | 0 | 0 | 0 |
| Mutated | Only broken changes, and failures come up to 0.5 s late | 26 | 11 | 7 | 10 |
| Real | The same | 26 | 1 | 0 | 0 |

The old check reported 26 verdicts. By the gate's own times, 23 of them lacked a later control. The replacement finds just those, and the allowance of a second finds 10. In the other three the gate got the control 84 to 203 ms after the failure, and the last row repeats the first false alarm.
With only broken changes, the real gate's three runs also had 1, 2 and 24 breaches of `no_crawl`, and the mutated gate's last had one. That is the known issue of many broken changes in a small pool.

The maintainer, who wrote none of it, read this replacement and accepted it. The manual now says which order it means. A read that gets no answer still counts for the gate.

### The other edits

| Edit | Judgment |
| --- | --- |
| `whole_diff` skipped every job with `runs_all_tests`. | Tightened. A real base can't show a file that a child has undone, so only a file that is the same in the base and in the landing may be missing. Two trials had four such landings. |
| `job_base` was to allow any made base whose diff lacked a slow landing, once anything had failed. | Tightened. The build's own change must have been in a chain build that failed with the slow tests, or on a base from before them, and the build may land nothing. In a trial with 666 chain builds, the proposal covered 207, of which 27 landed. This covers 78, and two needed it. |
| Any rung may be a ladder's later failure. Witnesses and the change ahead may stand in for controls under `runs_all_tests`. | Kept as tightened above. The manual promises no more, and each applies only to the pools and jobs that it names. |
| A failure may read as queued until its push is confirmed. | Kept as tightened above. The manual says so, and the proof is due before that push. |
| The story of a pause resumes it by its id. | Kept. No check changed. |

## The 32 loosenings before 0.5.0

An independent, model-run tester listed 32 tests, checkers and promises that had been loosened. A model-run reviewer, who had loosened none of them, settled each on the code of 0.6.0.
"Already" means that another fix had made it strict. "Read" means that the strict form was judged and not run. Nobody else has read the reviewer's own edits.

| Id | What was loosened | Result | Why, and what is left |
| --- | --- | --- | --- |
| L1 | The last control only had to reach the gate after the deciding failure. | Strict already | Its job must outlast that failure. `control_after` goes by the jobs' own times, with no allowance. |
| L2 | A ladder may fail a change whose rung has passed. | Partly strict, and the rest was wrong (read) | A whole pass voids a ladder again. If one shard's pass did, a change that fails nine runs in ten would mostly land, as it did on 30 days of 40. |
| L3 | Promise 3 admitted wrong verdicts under `runs_all_tests`. | Strict already | One order holds under every setting. The rule on diffs still does not apply there, since such a job ignores its diff. |
| L4 | Six open bugs became limits. | Strict again, or wrong (read) | The late `/cancel`, the squash by hand, links across the home and unknown caches are open bugs with strict expected failures. A rule about the diff passes its test if it goes by the true base, and otherwise pauses the gate. That a request for changes outlasts a merge is a promise of 0.5.0: the gate can't tell that an unapproved push left the objection met. |
| L5 | The limit on "fails alone too" was deleted. | Fixed already | See [bug 150](bugs/150-outage-says-fails-alone.md). |
| L6 | Not every open bug has an expected failure. | **Strict again** | Each line of the known issues has one. The one for a job that notices its tracer does not cover ARM64, and the one for a burst over TLS shows only its likely cause. |
| L7 | The independent check tells its user to expect `no_crawl`. | **An open bug** | The check itself is not loosened, and `trial` exits 1 on the breach. The crawl is in the known issues, with a strict expected failure. Two trials with the slow change had 34 and 93 breaches, and one did not drain in time. One without it had a single breach. |
| L8 | The selective live trial may end as an expected failure. | **Still looser** | It did so in 11 runs of 11, and later in 5 of 5, with 22 to 36 breaches of `no_crawl` on a loaded machine. No other check failed. A strict mark would fail the suite whenever chance spared a run. |
| L9 | The live trial under squash ignores `no_crawl`. | **Still looser** | The strict form failed 7 runs of 8 on a loaded machine, with 1 to 16 breaches, and no other check failed. That fits the open bug of many broken changes whose job names no tests, but was not traced. |
| L10 | `job_base` excuses made bases, and does not look inside. | Made strict | The true base of each must be a commit of main. A chain build's must be its own, and no path of that diff may be hidden. 372 such builds in two trials passed. Each chain build is now read as it starts, so 4 were unread across a restore, against 17 in a longer trial. Only the excuse for those remains, since nothing can tell what they held. |
| L11 | `whole_diff` lets an undone file be missing under `runs_all_tests`. | The strict form was wrong (read) | That job is promised a real base, and no diff from it can show a file that is the same on both sides. |
| L12 | `in_turn` and `controls` took rungs and witnesses. A failure may read as queued. | Strict already, and the rest was wrong (read) | Both take only whole builds. An ending may not show before the origin has it. The margins went with the witnesses. Only the referee and the audit check sentries. |
| L13 | `answers` ignored a 409 to an approval with an `after`. | Made strict | It excuses one only if the commit had a change already, which does not wait for that parent. |
| L14 | The audit excused too few workers if an election followed. | Made strict | A leader that died before it stored the pause's end had not pushed. So it is a breach again if that landing happens, unless the election follows a restore. |
| L15 | The referee let a build join two offers, and takes either ending of a shard. | Made strict, and the rest was wrong (read) | Every build must begin by one offer, and only its results and those of a moved shard count. The storm itself ends a shard twice and reports both, so the gate may take either. |
| L16 | The audit and the referee took shortcuts for proofs. | Went with the shortcuts | The audit keeps them only for verdicts of earlier releases. |
| L17 | The audit trusted a short ladder's machines, and skips early logs and some diffs. | Went with short ladders, and the rest was wrong (read) | Workers' names are reused, a job that runs all tests ignores its diff, and a trimmed record may not say which kind ran. |
| L18 | `bench` waited for builds of bare main before it counted leaks. | Made strict | An idle pool no longer builds main. It waits only for a partner's search. |
| L19 | A death among a push's records could come after the storm. | Made strict | It must come in the storm and after it, under each policy. The hostile one reached it once in 50 seeds, so it may play up to 1,000. |
| L20 | The new leader need not have planned the second failure. | Made strict | The assertion is back, and passed 22 runs under load. |
| L21 | The oracles of merges allow more refusals, and a deleted line that comes back. | The strict form was wrong | It forbids refusals that the manual of 0.5.0 states: after an edit next to the parent's lines, a move, or a merge of main amid a stack. Both strict forms passed one run, but which histories they meet depends on the pace. A deleted line that comes back elsewhere has [no fix](bugs/220-reworded-squash-loses-deletion.md). |
| L22 | People in the test of stacks answer the gate's questions. | The strict form was wrong (read) | The gate must ask where it could not see. The old form demanded a guess. |
| L23 | A failover test ignored a tenth of the chain builds. | Made strict | It ignores none. The policy still need not know of every live scout, which decides nothing. |
| L24 | Blame may be less sure. | The strict form was wrong | Both old bounds on blame fail. They pin a tuning, and a suspicion decides no verdict. The storm's 0.12 was not run. |
| L25 | More runs for each change, and a longer wait after an outage | The strict form was wrong | Three jobs exceed 2.5 runs, and both long outages exceed 7. They pin the cost of a proof that could fail good changes. |
| L26 | The smallest pool gets 48 changes to show a flake. | The strict form was wrong | With 24, two seeds of eight list nothing, and so few failures may be two outages. It had since become 96, and is 48 again. |
| L27 | The masking test feeds a quarter as much for two words. | The strict form was wrong | They take 1.6 s of the 2 s, so it would fail by chance. A third word had joined them, and has its full size again. |
| L28 | The test of a carried change has 2 workers. | As strict (read) | Its assertion is the same. With 8, it was chance whether anything was carried. |
| L29 | A story has 39 builds, and a large pool pauses after 13 controls. | The strict form was wrong (read) | It pinned a small pool's order of builds in a pool that has ladders. Both sizes play the pause. |
| L30 | Five outside cases held only as copies. | Mended already | They were mended and reviewed outside this repository. |
| L31 | A count of child processes went from four to five. | The strict form was wrong (read) | The fifth is the machine's link, and the count is still exact. |
| L32 | The outside case of bug 133 held only as a copy. | Settled by a copy | The case waits for one query for each pull request, which is no promise. [A copy](bugs/131-github-limits.md) with the same limit fails on 0.4.0, and holds on 0.6.0. |

## Tests that were removed or loosened since 0.5.0

The same reviewer read the removed and changed lines of `tests`, `verification` and the referee from 4227487f to 71c1161d. Of the mutations, and of the deleted tests of short ladders and shared checkouts, it compared mainly the names.

### Restored

| What was lost | Now |
| --- | --- |
| A flapping service fails no slower tree in 3,000 seeds. | **The plain proof failed 8**, where a short ladder failed none. A large pool fails none. With 12 failures and 12 passes it still failed 2, so more builds are no fix. [It is now fixed](bugs/146-small-pools-weak-proof.md#a-flapping-service), and its test is in `test_one_cause.py`, beside a bound on the rate. |
| Two worlds of one outage went with the witnesses. | They tested a promise and not the witnesses. Both are back with their seeds, and pass. |
| `in_turn` counted a hang from its first silence, even if the job then passed. | It counts from the time limit, and now also judges verdicts on timeouts. |
| The referee took six timeouts on one machine in any pool. | The other machines must have been too few for a build. |
| One timeout lowered the referee's and the audit's eight failures to six. | It takes four timeouts, as the gate's rule implies. |
| Only a scout may ask for named tests. | That test went with the short ladders, though the rule stayed. It is in `test_whole_builds_decide.py`. |
| A failure that only single shards show fails nobody, and a verdict follows an outage within a ladder. | Those stories are in the same file, and ask for outcomes. |
| Three limits were looser than the code needs. | They are L23, L26 and L27. |
| The expected failure for a `/cancel` during the push never reached its assertion. | It started its gate twice. Every mark now names its error, and `test_skips.py` demands that. All failed at their own assertions, and 47 outside the simulators did so again in each of nine runs under load. |

### Accepted

| Change | Judgment |
| --- | --- |
| `PROOF` went from 1.5 to 2.5 runs, several drawn days may take up to twice as long, a long outage 7.6 runs, and the wait beside a very flaky test 7.5 for 6. | They are the [cost of whole results](one-rule.md), and each still demands a clean day. But most users of `PROOF` that were run still pass at 1.5, so they have a run or more of slack. |
| Hostile seed 35 once did not drain. | The calm's bound is as in 0.5.0. The seed passes only because its storm changed, so it shows nothing of the cause, which is a slow proof of hangs. Stories bound that proof, and 100 new hostile seeds of the large pool drained. |
| `test_short_ladders`, `test_shared_proofs`, `test_hangs_in_turn`, the witnesses in `test_ladder_rules`, and their parts of the referee and the mutations | They went with their shortcuts. Progress through failovers is in `test_endings.py`, and one outage in `test_one_outage.py`. The referee now asks for the order in every verdict. |
| A ladder's failures need not name one test. | It follows the rule that a name is only a hint, and a story pins it. |
| `test_shared_checkouts`, and the tests of inherited offers | The code is gone. Their successors demand that no build starts twice. |
| `test_teamwork` and most of `test_temporary` are gone, and a case of `test_signals` is an expected failure. | They went with three fixes that were undone. None of them was in 0.5.0, and those bugs are open again. |
| The simulator's patience counts a timeout as a run. | Looser about progress on days with hangs. It follows promise 3, which counts so too. |

### The promises

Promise 3 had come to allow six timeouts on one machine with no condition. A retry waits for another machine unless those are too few for a build, and the promise now says so.
Promise 2 now counts a check or question that outlasts `hold_seconds` as a request to withdraw. That is weaker in words, and is the design.
"No promise depends on a clock" became "on clocks agreeing". That is weaker too, since one leader's clock now times the last control, but it only adds a condition to 0.5.0's rule. The other changes promise more.

## The last changes before 0.6.0

A reviewer who wrote none of these changes read each of them.

| Change | Judgment |
| --- | --- |
| The audit's doctored ladders in `test_proofs.py` keep 11 and 15 failures. | Stricter. Each is one short of its limit, and the true record must still pass. |
| `test_both_go_back.py` waits for the note in the leader's folder before the kill. | The old form was wrong, since it waited for the store, which the test then loses. The assertion is the same. A kill before that note is written is not covered. |
| The fake leader in `test_slow_store.py` takes more arguments, and `test_retried_parents.py` follows a reworded refusal. | As strict. |
| The second gate in `forge/github/test_rules.py` has its own address. | As strict. At one address it now replaces the first, which is [a recorded cost](bugs/new-removed-gate-counts-as-gated.md). |
| `test_a_cancel_during_the_push_stops_it` also demands an unchanged epoch. | Stricter. A failover could stop the push, and so pass for a fix. |
| The benchmark of webhooks asks for withdrawals alone. | It still demands all of them in the record's order. It no longer notices a pause, which it did only by crashing. |
| `test_two_starts.py` and two cases in `test_ci_runs.py` are gone. | They went with a fix that was undone, and the open bug has an expected failure. But the two cases did not depend on that fix, so they are restored. |
| A story in `test_chain.py` counts 25 builds for 24. | The count is still exact, and the verdicts are the same. It came with the rule that builds which begin together count once. 0.5.0 needed 14. |
| The simulator's limit for giving up counts the longest timeout as a run. | Looser, as judged above: one timeout stretches it for the rest of the day. The referee's new bound on the first change's wait starts anew with each change, so only waits in a pause gain by it. |
| The simulator plays a held-back direct push before it reads main. | No check changed. It no longer plays such a push between a reading of main and the next step, so these days say nothing of that window. |
| Two expected failures in `test_one_cause.py` and `test_hangs.py` must now pass. | Stricter. |
| The selective trial in `test_live.py` passed over breaches of `no_crawl`. | Looser. They show as expected failures again. |

## From 6a18adc0 to a69d2420

A model-run reviewer, who wrote none of these changes, read the whole diff of the 52 files under `tests` that changed. No file was deleted. Nobody else has read the reviewer's own edits.

### Made strict again

| Change | Now |
| --- | --- |
| The forge's world for stacks kept its log of requests between calls, where each call had read the store anew. | `test_a_cancel_that_was_lifted_stays_so_after_a_push` has a failover before it asks, and passes. |
| The expected failure of a neighbour's unseen pushes demanded a pause that names another gate. No fix could have given that. | It demands only that the change merges, as it first did. |
| That test queued one change, where it had three. | With three, the good change failed in 7 runs of 13, since a pass that was heard after the next push cleared the CI. [That is fixed](bugs/new-neighbours-pushes-cancel-runs.md). The three are back, and passed 14 runs of 14. |

### Looser

| Change | Judgment |
| --- | --- |
| `test_a_cancel_that_was_lifted_stays_so_after_a_push` lets the gate read the request before the push. | A request that it did not read lifts nothing now, so a good top is refused. That is the safe side, and [the cost of a fix](bugs/new-void-request-lifts-cancel.md). The manual now says so. |

### As strict

| Change | Judgment |
| --- | --- |
| `test_slow_pushes.py` runs for a withdrawal too. `test_a_copied_lease_makes_no_standby` and the test of `logout` have one more assertion. | Stricter. |
| Two mutations follow new arguments. | Both were run, and a test noticed each. |
| Expected failures must now pass: a reused name, a bot's squash, a put-back, a held withdrawal, an approval's time, a moved submodule, a script's variable, a second restore's drains, a stalled look at sign-outs, and a new gate's refusal. | Stricter, with the same assertions. The look at sign-outs never answers, so its shorter timeout changes nothing. |
| `test_a_hang_takes_six_tries_and_a_silent_cancel_fails_nobody` replaces an expected failure. | It asks for the tries and the verdicts, where the old one asked for a flag. |
| Two tests in `test_masking.py` set the limit to 500. | That was its value, and both still exceed it. |
| `tests/pool` dispatches with a real ticket. `test_sign_outs.py` and `test_pace.py` follow new signatures. | No assertion changed. |
| `test_however_the_job_takes_the_signal` needs root, and must pass under isolation. | Stricter under root, with two more cases. The one case that passed without root still runs without it. |
| The audit may say that it could not run, while a forced push is not on record. | The old test forbade one kind of breach. The new one forbids all, and the next test keeps a lost landing a breach. |
| `test_routes.py` allows `Tollgate-Seen`. | The match is still exact. |
| The fake CI skips a neighbour's branches, and GitHub's stand-in has accounts' ids. | Only the tests make such branches, and no check changed. |
| The expected failure for a removed person's session is gone. | It demanded the opposite of what 0.5.0 promised. |

### The promises, against 0.5.0

| Wording | Judgment |
| --- | --- |
| A removed person's sign-in is a limit, and no open bug. | Not weaker. 0.5.0 has the same sentence, and did not list it as a bug. |
| A label that is removed after a merge by hand only withdraws what is queued. | Not weaker. 0.5.0 promised only that withdrawal, and let every such merge clear its commit. |
| A check or question that outlasts `hold_seconds` counts as a request to withdraw. | Not weaker. Promise 2 of 0.5.0 linked to the section that says so, and the two can't both be read strictly. |
| "No promise depends on clocks agreeing." | **Weaker, so 0.5.0's two sentences are back.** The order goes by the record's indexes, and a clock only adds a condition for the last control. That condition had [two holes](bugs/new-last-control-ends-too-early.md). A late report of a team's CI is fixed. A second failover after a leader with a fast clock is an open bug, with a strict expected failure. |

## An old worker's `TOLLGATE_RUN`

A model-run reviewer read this change, and accepts it. The old form demanded the bug. The new one demands three distinct ids.

| Change | Why |
| --- | --- |
| `test_an_old_worker_shares_its_builds_run_unless_the_shard_has_run_before` became `test_an_old_worker_that_starts_a_job_again_in_place_repeats_no_run`. | The shared id that it demanded [landed a broken change](bugs/new-old-worker-repeats-run.md). A rerun must still have an id of its own. |

## A CI that another gate shares

A model-run reviewer read this change, and accepts it. The old form demanded a verdict that a good change could get too.

| Change | Why |
| --- | --- |
| `test_a_ci_that_has_run_two_gates_builds_at_once_still_fails_what_it_cannot_run` became `test_a_pass_that_is_heard_after_the_next_push_does_not_clear_the_ci`, which demands a pause. | A [good change on a cancelling CI](bugs/new-neighbours-pushes-cancel-runs.md) gives the gate the same reports. Another test still demands `unbuildable` where no neighbour's push explains the errors. |

## A silent want of room

A model-run reviewer read this change, and accepts it. A lost build fails no change, which is all that is promised, and a plain failure still counts.

| Change | Why |
| --- | --- |
| The expected failure `test_a_silent_want_of_room_fails_no_change` now runs without isolation, and accepts a lost build. | The isolated case had [a fix, since undone](bugs/new-short-temporary-folder.md). The old form demanded a pass from a job that can't fit. |

## A run's id on Gitea

A model-run reviewer who did not write them read these changes, and accepts them. Each old assertion is still made.

| Change | Why |
| --- | --- |
| The expected failure of `test_a_matrix_that_excludes_a_leg_passes_with_no_webhook` must now pass, and a case with no search takes its mark. | The gate [finds the run's id](bugs/188-actions-need-first-coordinator.md). |
| `test_one_of_two_legs_of_a_name_passes_nothing_with_no_webhook` makes its old assertion with the search off, and then demands `running` with it on. | The search shows the second leg. |

## Dismissed reviews

A model-run reviewer who did not write them read these changes, and accepts them. The old cases demand what they did.

| Change | Why |
| --- | --- |
| The forge in memory and GitHub's stand-in say whether a person or a push dismissed a review. | [Real forges do](bugs/new-void-request-lifts-cancel.md). No assertion changed. |

## Tests that stay owed

A model-run reviewer who did not write them read these changes, and accepts them. The three that were expected to fail demand at least what they did.

| Change | Why |
| --- | --- |
| The expected failure `test_one_lucky_pass_does_not_outweigh_two_failures_with_borrowed_files` must pass. It plays 40 rounds, tries four places for the pass, and demands `failed`. Its fixture can begin with a flake, for a new expected failure. | Stricter: it only demanded that the change had not merged. |
| The expected failure `test_a_version_that_leaves_a_file_out_still_shows_it` must pass, in four states of the old version. | Stricter. |
| The expected failure `test_a_failed_change_still_owes_under_a_new_commit_title_and_ref` must pass, and has moved to `test_diffs.py`. One with a new patch takes its place. | The same patch is now recognised. |
| `test_a_parent_that_is_withdrawn_while_its_childs_debts_are_read_does_not_land` patches `OwedRows`, and the pool's listener takes `by_error`. | The method moved, and the signature grew. No assertion changed. |
| `test_a_term_of_an_earlier_format_keeps_the_numbers_of_its_day` lists the new switches of debts, as off. | It compares every field. |

## Three fixes of the worker that were undone

A model-run reviewer who did not write them read these changes, and accepts them. Each keeps its assertion as a strict expected failure, and has its line in the known issues.

| Change | Why |
| --- | --- |
| `test_nor_has_one_that_runs_out_for_an_instant_and_says_nothing` is gone, and the expected failure `test_a_silent_want_of_room_fails_no_change` runs with isolation again. | Its fix [held the queue](bugs/new-short-temporary-folder.md). |
| `test_a_script_that_may_read_a_new_variable_does_not_run_without_it` must pass with one shard, and is a strict expected failure with two. | Both a shared id and one for each shard [landed a broken change](bugs/new-old-worker-repeats-run.md). |
| `test_a_job_passes_though_it_signals_its_group_from_a_namespace_that_it_made` is a strict expected failure under root. | Its fix [landed a broken change](bugs/new-own-signal-taken-for-outsiders.md). |

## Old rules of verdicts

[The fourth reading of 0.7.0](changed-tests-0.7.0.md#the-fourth-reading-the-whole-release-again-and-the-last-moves) accepts these changes. See [the core's layout](core-layout.md#old-rules).

| Change | Why |
| --- | --- |
| `tests/audit/test_ladders.py` is gone, with its six mutations, five doctored stories of old proofs in `test_checks.py`, and four of 0.6.0's ladders in `test_proofs.py`. | The audit lists those proofs as unchecked. New tests demand that it does, that it catches an old failure on a wrong prefix and a control that failed, and that today's verdict can't evade its counts by citing a ladder. |
| Two honest stories of the audit expect their old-style verdicts among the unchecked. | They expected nothing there. |
| `test_a_term_of_an_earlier_format_keeps_the_numbers_of_its_day` is now `test_a_term_that_recorded_no_numbers_always_gets_the_same`. Two switches have left its list, and four numbers are today's. | It still compares every field. `tests/upgrade/test_open_proofs.py` checks the restart that makes this safe. |
| The simulation's check of foreseen endings no longer allows `times_reached` to differ. | Stricter, since that field is gone. |
