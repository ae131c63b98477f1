# On Gitea, a squash with a date past the year 9999 stopped every pull request

**Found by** an independent, model-run tester of the clients.

**How it showed.** A commit whose author date was in milliseconds landed as a squash. Gitea then answered `GET /branches/main` with an empty body, and no pull request was queued or landed until main got another tip.

**Cause.** A squash keeps its original's date, Gitea can't write such a date as JSON, and the gate reads the branch to find its rule.

**Fix.** A squash takes the present time in place of such a date.

**Test.** `test_a_squash_does_not_keep_a_date_that_gitea_cannot_show`.

**Cost.** That date is lost.

**Failed attempts.** The first fix kept any time zone. An independent, model-run tester of it stopped the gate in the same way with `+2400`, so a zone of a day or more is now treated alike.
One test had required a squash to keep `+9999`, and now has `+2359`. A second tester found that Gitea 1.25 fails only on zones of 24 hours, and copes with `+2500` and `+9999`, so the rule is wider than that release needs. Nobody tried a push from outside with such a date, which may have the same effect.
