# A squash lost a given title, and a merge commit's message and author

Found by an independent, model-run tester of the core.

**How it showed.** A title that equalled the last commit's subject was ignored. A merge commit with edits and a one-line message left no trace.

**Cause.** Both were guessed: a given title from its text, and a merge's edits from its having a body.

**Fix.** The approval records whether its title was given. A merge commit is left out only if `--remerge-diff` shows no edits of its own.

**Test.** `test_a_given_title_leads_even_if_it_is_the_last_commits_subject` and the next test in `tests/coordinator/test_squashed_work.py`.

**Cost.** One more run of git for a squash that holds merge commits. Not measured.
