# Any author could have the gate's login fetch a private repository

**Found by** the project's own notes, as a known limit. An independent, model-run tester then showed it on real processes.

**How it showed.** A change named a private repository on the origin's host as a submodule or an LFS server, and its job printed the content.

**Cause.** Logins were given by host.

**Fix.** They are used only for the origin, for what main names at any depth, and for paths that `git-credentials` lists. Anything else is asked for with no login, through redirects too. A refusal then fails the change after a minute, with the line to add. A line with no path still opens its whole host while main names nothing there, since it could have no other purpose.

**Test.** `test_a_change_can_not_borrow_a_login_until_its_repository_is_listed` and the three after it.

**Cost.** An operator must list a private repository before a change can add it.
