# A try reached sockets on a read-only volume, tokens under `/usr`, and the logins of Docker and conda

**Found by** an independent, model-run tester.

**How it showed.** A try called a service whose socket lay in a read-only mount. It read `/usr/local/etc/token`, which its command named, Docker's login under `DOCKER_CONFIG`, and a `/t/TOKEN/` in `~/.condarc`.

**Cause.** A read-only mount does not stop `connect`, and the worker hid only the sockets that it had found at the start, in its own network. Every path under `/usr` was passed over, so as to hide no program. The other two were missing from lists.

**Fix.** A socket refuses whoever comes through an overlay. So a try now sees each read-only folder through a read-only overlay, and nothing depends on finding a socket. The rule is in the one action that makes a read-only mount, which also serves as the fallback of the others. That closed three more ways: a socket that is mounted by itself, an ordinary account's `/var/lib`, and a folder that can't be copied. Only `/dev`, `/proc`, `/sys` and the try's git objects are mounted as they are, and the sockets at the top of `/dev` are hidden by name.

A file under `/usr` now counts if it is no program, and has a secret's name, is closed to other accounts, or lies in `/usr/local/etc`. The worker follows about 25 more variables that move a file of logins, and removes conda's tokens.

**Test.** `test_a_try_reaches_no_socket_of_another_network` and `test_a_try_does_not_get_a_token_that_is_kept_among_the_systems_files`, in `tests/worker/test_other_mounts.py`, and `test_a_login_is_hidden_where_a_variable_moves_it`.

**Cost.** A try finds a folder empty if its file system can't stand under an overlay, as FAT can't. Before Linux 5.11 only root may make an overlay, so only a root worker can run a try there. The times are in [the decision](../allow-list-for-tries.md#what-it-costs).

**What stays.** Logins are still found by a list of places.
