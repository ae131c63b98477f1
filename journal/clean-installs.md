# Clean installs, as an ordinary user

These ran as `nobody`, with an empty home and environment, on Debian 12. One set had Debian's Python 3.11 and git 2.39, and the other conda-forge's Python 3.15.1 and git 2.56.

| What | Python 3.11 | Python 3.15 |
| --- | --- | --- |
| `scripts/demo` in a clean clone | Passed, in 100 s with the install | [Could not fetch](bugs/new-no-memfd-in-conda.md). It passed after the fix. |
| `scripts/test` in that clone, on part of the suite | 807 passed, of the workers, the command line, the dashboard, etcd, Gitea's rules and six files of cluster tests. 52 that need root were skipped. | [Stopped at mypy](bugs/new-mypy-fails-on-python-3-15.md). After the fix 1,255 passed, of another part, and 6 were skipped. |
| `pip install` of a built wheel, and of a `git+file://` URL | Passed | Passed |

After each install the README's four commands landed a change whose job was `make test`, with a C compiler and `unittest`, in the sandbox. A broken change then failed, and `tollgate audit` ran.
The whole suite was not run as that user. Bubblewrap, Chromium and the compilers were on the machine already, so setting those up without root was not tried.
