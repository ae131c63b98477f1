# What became of the gaps in the records of 0.5.0

**Partly superseded** by [known-issues-of-0.6.0](known-issues-of-0.6.0.md). The gaps that stayed open in 0.6.0 were taken up again.

An outside review drew two overlapping lists from this project's own records: A1 to A112 from the bugs and the manual, and B1 to B53 from the design journal. The lists and their ids are not ours. The results are model-labelled.

A row that belongs to a numbered bug has that bug's result, and was not always run by itself. "Limit, by reading" means that we found no broken promise, and ran nothing. 8 rows are unsettled.

| Rows | Result | Why |
| --- | --- | --- |
| A4, B4, B5, B8 | Fixed | See bug [145](bugs/145-witnesses.md). |
| A1, A5, B1, B2, B3, B6, B7 | Partly fixed | See bug [146](bugs/146-small-pools-weak-proof.md). |
| A2, A3 | Fixed | See bug [147](bugs/147-lucky-pass-lands.md). |
| A7, A8 | Partly fixed | See bug [148](bugs/148-rebase-forgets-failed-tests.md). |
| A6 | Open | See bug [149](bugs/149-new-test-meets-outage.md). |
| A13, B44 | Fixed | See bug [150](bugs/150-outage-says-fails-alone.md). |
| A17, A22, A23, A25, B36, B37 | Open | See bug [161](bugs/161-nameless-jobs-crawl.md). |
| A18, A19, A20, A21, B31 | Open | See bug [8](bugs/008-green-main-called-red.md). |
| A24, B35 | Partly fixed | See bug [14](bugs/014-crawl-behind-slow-change.md). |
| A40, B18 | Fixed | See bug [162](bugs/162-shared-checkout-passes-broken-change.md). |
| A35 | Partly fixed | See bug [168](bugs/168-status-0-after-a-signal.md). |
| A36, B52 | Partly fixed | See bug [169](bugs/169-second-start-skips-tests.md). |
| A39, A47 | Open | See bug [170](bugs/170-pass-on-anothers-leftovers.md). |
| A38 | Partly fixed | See bug [171](bugs/171-lock-in-the-home.md). |
| A9, A10, B9, B30 | Partly fixed | See bug [172](bugs/172-replays-and-their-likeness.md). |
| A48 | Fixed | See bug [174](bugs/174-job-stops-its-worker.md). |
| A30, A31, A33, B21 | Partly fixed | See bug [183](bugs/183-pass-by-one-of-two-runs.md). |
| A32 | Partly fixed | See bug [184](bugs/184-control-selects-no-test.md). |
| A53, A54 | Partly fixed | See bug [195](bugs/195-secret-from-a-file.md). |
| A55, A56 | Fixed | See bug [196](bugs/196-cloud-logins.md). |
| A57, A60, B23 | Fixed | See bug [197](bugs/197-other-accounts.md). |
| A58 | Fixed | See bug [198](bugs/198-chosen-username.md). |
| A67 | Fixed | See bug [199](bugs/199-far-date-on-main.md). |
| A102 | Partly fixed | See bug [215](bugs/215-late-request-through-proxy.md). |
| A88, A89, B24 | Partly fixed | See bug [216](bugs/216-restore-loses-pause-or-failure.md). |
| A85, A86, A87 | Partly fixed | See bug [217](bugs/217-store-and-refs-go-back.md). |
| B13 | Fixed | See bug [218](bugs/218-withdrawn-change-after-fail-back.md). |
| A79 | Open | See bug [219](bugs/219-retry-after-unseen-forced-push.md). |
| A80, B16 | Partly fixed | See bug [220](bugs/220-reworded-squash-loses-deletion.md). |
| A81 | Fixed | A restore [merges the squash again](bugs/new-copied-trailer-relinked.md). |
| A92 | Partly fixed | See bug [221](bugs/221-backup-replaces-live-gate.md). |
| A103 | Partly fixed | See bug [222](bugs/222-two-admins-share-a-pause.md). |
| A27 | Partly fixed | See bug [223](bugs/223-refusal-names-innocent-change.md). |
| A77 | Partly fixed | See bug [226](bugs/226-pace-around-faults.md). |
| A37, B10 | Partly fixed | See bug [68](bugs/068-neighbours-server.md). |
| A45, A46 | Fixed | Both showed with real jobs. |
| A66 | Fixed | See [its entry](bugs/k-a66-one-404.md). |
| A65, B15 | Partly fixed | See [its entry](bugs/k-a65-heads-never-seen.md). |
| A64, B14 | Partly fixed | [Unseen edits](bugs/k-b14-unseen-edits.md) are, and so is a deleted `/cancel` on a gate that gets no webhooks. [The rest](bugs/new-cancel-erased-unseen.md) has no fix. |
| A63, A44, B19 | Open | They show. The push shares no transaction with the forge or the LFS server, so nothing can prevent them. |
| A41, B11, A71, B22, A97 | Open | They show, and have had no new attempt. |
| A42 | Open | See [its entry](bugs/new-short-temporary-folder.md). |
| A43 | Open | [No fix exists](bugs/077-expired-login.md). |
| A11, A62 | Limit, by reading | The operator declares or turns off something, and the manual says what follows. |
| A14, B46, A108, A105 | Limit, by reading | These are hints beside a verdict, and the manual says what they hold. |
| A15 | Limit, by reading | No trigger is known, and `status` would name the change. |
| A26, A34, B29, B33, A69, A83, B34 | Limit, by reading | The gate pauses or holds, and says why, where it could otherwise give a wrong verdict. |
| A28, A29, A49, A51, A101, B40, B41, B42 | Limit, by reading | They cost time or workers, and change no answer. |
| A70, A73, A82, A98, B45, A112 | Limit, by reading | The gate refuses or withdraws on the safe side, and says what to do. |
| A78 | Limit, by reading | An edited `/cancel` counts from its edit, which is the safe side. |
| B32 | Does not show | An outside tester ran it four times on 0.5.0. That result is not ours. |
| A75, A76, A84 | Limit, by reading | They are habits of the forge or of another service, and nothing unreviewed lands. |
| A94, B26, A95 | Limit, by reading | The store stops, and loses nothing. The runbook says when. |
| A50, A93, A99, A100, A104, A106, A110, B47, B17 | Limit, by reading | The manual states each. |
| A91, B25, A59 | Limit, by reading | They lie in the code of old releases. |
| B20 | Fixed | See [its entry](bugs/new-roll-back-unsets-variables.md). |
| B28 | Limit, by reading | It concerns later edits of the rules. Each term records the thresholds that it went by. |
| A12, B48 | Partly fixed | Short ladders and witnesses are gone, and a proof counts no gaps in time. Within a term the leader's clock is monotonic. Stories move it by a day amid a ladder, and pass. The one comparison of times that is left has [an open bug](bugs/new-last-control-ends-too-early.md). |
| B12 | Partly fixed | A late report [made a last control count](bugs/new-last-control-ends-too-early.md), which is fixed. The other half is a limit, by reading: a slower change must also lose both of its whole tries, with passes of other trees between them, so one outage can't do it. |
| A61 | Fixed | On processes, a token whose file had become unreadable still queued a change. It [now gets 503](bugs/new-unreadable-token-file.md), as a second run showed after 65 s. |
| A72 | Does not show | On the stand-in for GitHub, a reader's 250 comments on one pull request cost about 40 points of a quota of 200, and the next approval landed. Comments on many pull requests were not tried. |
| B49 | Limit, run | With every cell frozen, the pause showed after 10.6, 9.7 and 10.5 s. The cut that took 14 s was not repeated. No promise names a time, and no result can arrive meanwhile. |
| B50 | Does not show | An idle pool no longer builds main. One small day of `bench` with `runs_all_tests` leaked none of 240 workers. The large days were not played again. |
| B51 | Limit, run | A job that fails if `importlib.metadata` lists the plugin paused the gate, and no change failed. Without the preset the change merged. The manual says what the preset adds. |
| A107 | Limit, by reading | A longer wait and a slower first clock give the same record. Counters are each coordinator's own. Neither decides anything, and the manual states both. |
| A68, A109 | Unsettled | They need GitHub, Jenkins, a hosted provider or Slack, which we had no access to. |
| A111 | Unsettled | `systemd-analyze verify` of systemd 252 only missed the program, which was not installed in `/opt`. The units have still never run under systemd. |
| B27, A96 | Unsettled | `store_torture random` with the new seed 64 lost none of 6,802 writes in 20 rounds. That traces nothing, and the large pool and the long run were not tried. |
| A90 | Open | Two live machines behind one member's name [lost a write](bugs/new-two-machines-one-member.md). [The rest was tried earlier](bugs/k03-k48-restores-and-the-store.md). |
| A16, B39 | Does not show | One `bench` run queued 3,334 of 3,500 changes on 2,000 workers, with etcd, and 128 MiB of disk for each of two coordinators. The leader made way for a full disk five times. Every change ended, no build was lost, and the audit found no breach. Its repository was far smaller than the first run's, whose cause stays unproven. |
| B38 | Open | [A burst over TLS crawls](bugs/new-burst-over-tls-crawls.md). |
| B53 | Open | `wrong_verdicts --rule default --seconds 4 --first-seed 640000` played all 165 worlds of a large pool at commit a8895c9f, with 100 to 7,400 suspects each. No world of one or two outages failed a good change. Flapping failed 1 of 100 whose jobs hang, and 3 of 200 slower ones on a young gate. Flakes and a sick machine gave estimates of up to 920 a million. That is [the open bug of chance](bugs/146-small-pools-weak-proof.md), which no promise rules out. These samples are too small for the old bar, and the drawn days were not played again. |
| A74, B43 | Unsettled | `experiments.pull_requests`, which has no sync to fall back on, queued and merged 50 approvals of 50 on a real Gitea on crowded cores. That is too few for a fault that showed once in 67 elsewhere. The stand-in for GitHub was not run again. |
| A52 | Unsettled | It was seen once, with no known cause, and was not run again. |
