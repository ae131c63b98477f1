# Clean installs, as an ordinary user

These ran as `nobody`, with an empty home and environment, on Debian 12. One set had Debian's Python 3.11 and git 2.39, and the other conda-forge's Python 3.15.1 and git 2.56.

| What | Python 3.11 | Python 3.15 |
| --- | --- | --- |
| `scripts/demo` in a clean clone | Passed, in 100 s with the install | [Could not fetch](bugs/new-no-memfd-in-conda.md). It passed after the fix. |
| `scripts/test` in that clone, on part of the suite | 807 passed, of the workers, the command line, the dashboard, etcd, Gitea's rules and six files of cluster tests. 52 that need root were skipped. | [Stopped at mypy](bugs/new-mypy-fails-on-python-3-15.md). After the fix 1,255 passed, of another part, and 6 were skipped. |
| `pip install` of a built wheel, and of a `git+file://` URL | Passed | Passed |

After each install the README's four commands landed a change whose job was `make test`, with a C compiler and `unittest`, in the sandbox. A broken change then failed, and `tollgate audit` ran.
The whole suite was not run as that user. Bubblewrap, Chromium and the compilers were on the machine already, so setting those up without root was not tried.

## Before 0.5.0

An independent, model-run tester repeated the demo and both installs at d6af45cd, as `nobody` with Debian's Python 3.11.2. The demo and the wheel's first change failed, since checkouts misread git's index.
That Python keeps part of a failed repeat of a possessive group. The suite ran on 3.11.7, which does not. Seven patterns now use atomic groups, and a test forbids the other form.
With that fix the demo passed. After installs from a wheel and from a `git+file://` URL, a good change landed, a broken one failed, and the audit was clean.

### Upgrades and restores

Each of the four releases started a gate with `up`, on SQLite and on etcd. It had ten changes, merged, failed, withdrawn and queued, with two stacks and a pause. One withdrawal and one approval came after the backup.

| Into 7cd21e4e | Result |
| --- | --- |
| An upgrade by `tollgate up` | All 8 kept their changes and the pause, finished the queue, and passed the audit. |
| A restore of the old backup, after the queue had ended | All 8 recovered every ending, and passed the audit. |
| A restore against the origin as the old release had left it | The 6 from formats 2 to 4 finished the queue, and passed the audit. Both from format 1 lost the later withdrawal. |

Release 0.1.0 did not record withdrawals on the origin. On SQLite the change was queued again, under the restore's pause. On etcd it ended as unknown, and the audit reported that as a breach.

### Dry runs

The coordinators were killed while a hook held a landing: on SQLite before main moved, and on etcd after. The gate came back as a dry run, which moved the fence to stop that push, and no other ref.
Once live again it finished the queue with a clean audit, including a change that was approved in the dry run and whose branch had been pruned.

SQLite backups of formats 4 and 5 were restored into a dry run beside the live gate. Each could be read, refused four kinds of request, and never began a push, by the git server's log.
