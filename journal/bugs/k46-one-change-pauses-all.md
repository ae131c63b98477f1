# One change or ref pauses everybody

From the project's own records.

Two ways in which an ordinary pull request made Gitea refuse a landing are [fixed](046-type-change.md). The rest are pauses that say why, lose nothing and blame nobody.

| Part | Why it stays |
| --- | --- |
| A host's hook refuses a landing | The gate can't tell a rule about one change from one about every push. Failing the head in turn would empty the queue. |
| A pending pull request holds the queue for ten minutes | No landing passes a queued change, and withdrawing at once would rebuild all behind it for a check that is only run again. |
| A rule or a release that the gate does not know | Landing past it could break the rule. |
| A branch or a tag named `refs/heads/main` | Git then refuses the push as ambiguous. Only someone who may push can make one, and the pause quotes git. |
