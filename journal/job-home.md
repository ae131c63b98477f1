# A home whose changes end with the job

**Partly superseded** by [sealed-jobs](sealed-jobs.md) and [job-caches](job-caches.md). A job's changes to its home still end with it. The worker no longer looks for locks there, and fewer caches last. In 0.6.0, [any write in the private home](bugs/171-lock-in-the-home.md) made a job run alone.

The gate's git, ssh and Python read the account's home, and jobs could write it. [A list of protected names](isolation.md) kept missing some.

| option | outcome |
| --- | --- |
| A longer list, with an empty file to reserve each missing name | Not built. It can't be complete, and an empty `~/.bash_profile` would switch off `~/.profile`. |
| Another `HOME` for jobs | Not built. Tools would lose their settings and installations, and the real home would stay writable by its path. |
| A new folder, with an overlay of each folder and a copy of each file | Built first. Every folder was a mount point, so `rm -r ~/venv` failed, and a tester saw a home of 1,200 entries add 3 s to each job. It stays for what one overlay can't do: hiding git's `.git-credentials.lock`, which appears at each fetch, and an ordinary user's folder with a mount in it. |
| **One overlay on the home** | Chosen. |

Caches are the list now, and a missing entry costs time and not safety. Each is a mount of its own, so a tool that hard-links from `~/.cache` into the checkout must copy.
No way was found around that: the only path to the real folder on the checkout's mount leads through the home that covers it.

What a job writes in its home goes to the worker's disk, since a toolchain can take gigabytes. At first the copies of `/usr` and the like went there too. On a busy host, deleting their folders then took 72 ms a job,
against 26 ms with those back in memory. [What a job costs](job-costs.md) has the figures from an idle one.

## Weighed again

The overlay broke three things: locks, links across the home's edge, and an ordinary account's renames and foreign groups. `experiments/job_homes.py` ran 21 jobs in four designs, with pip, uv, npm, git, Go, Cargo and Java, once as root and once
in a user namespace as an ordinary account. Both runs gave the same table.

| design | jobs that work | what fails | a lock in the home |
| --- | --- | --- | --- |
| The real home, as in 0.3.0 | 21 | Nothing, but any author can leave a login script or a setting that gets the gate's tokens. | Works |
| Read-only, but for caches and `PATH` | 9 | `uv tool install`, `npm config set`, `go install`, `go env -w`, `cargo install`, a venv or a clone in the home, Java's preferences, `mv`, both kinds of link, and the lock | Fails loudly |
| A lasting `HOME` elsewhere, with the real one read-only | 19 | The account's npm settings are not found. Java asks the account's entry for the home, and can't write there. Cargo worked only since `RUSTUP_HOME` was set. | Works |
| **The job's own copy** | 19 | `cp -al` and `git clone --local` from `~/.cache` | The job runs alone |

Read-only would have deleted most code, and it fails half of these ordinary jobs. Another `HOME` fixes locks and links, but jobs lose the account's settings without a word, and an installer's record again outlasts its command ([083](bugs/083-isolation-fails-good-jobs.md)).
Three more were ruled out on paper.

- **Jobs get the real home, and the gate a private one.** The account's next login still runs what a job left, and starts the gate. Credential helpers need the real home.
- **One overlay for all the jobs of a machine.** It needs a process that holds it, and a job's copy of a file would hide the operator's later edits for good.
- **Any two jobs that write the same name take turns.** That is safe, but a Python that caches its byte code in `~/venv` would make a whole machine run one job at a time.

No design can have everything. `mkdir ~/.x` is either an installer's record, which must end with the job, or a lock, which must be shared, and the call is the same.
And Linux links and renames only within one mount, while only a mount on the home can stop a job from creating a name that is not there yet. Landlock could, but it would also forbid every nested sandbox.

So the copy stays, and the worker [looks for locks](bugs/new-lock-in-the-home.md) in it. None of the other 20 jobs was taken for one.

## Why the three limits can't go together

**Locks.** A lock works only if a neighbour sees what a job wrote. But what one job can show another can also change its verdict, as [a module in the home did](bugs/new-job-users-home-lasts.md). So any shared home lets a job poison another, and with private ones
the only cure is to keep the two jobs apart. Keeping apart all jobs that write their home would need no guess, and would make most machines run one job at a time. What does tell a lock from an installer's record is that it is given back, and the worker now [goes by that](bugs/new-lock-in-the-home.md).

**Links.** Linux links and renames only within one mount. If a lasting cache in the home is on the checkout's mount, so is each folder on the way to it, and the job can then create any name in the real home.
Only Landlock or a second user id could forbid that. The first also forbids every mount, and so the manual's recipe for a container. An ordinary account has no second id.
A cache outside the home has no such folder on its way, so an operator can move it and leave a link: `test_a_cache_that_was_moved_out_of_the_home_is_linked_and_renamed_into`. The worker does not move an account's folders unasked.

**Groups and renames.** An ordinary account's namespace maps one group, and an overlay won't copy up anything whose group it can't name.

`experiments/home_edges.sh` tried each way round on Linux 7.3:

| attempt | outcome |
| --- | --- |
| The cache on a second mount of the same disk | `EXDEV`, as before. |
| `~/.cache` as a link to an open descriptor of the real one | Hard links work. But the descriptor's own path is `~/.cache`, so `realpath` gives `ELOOP` for everything in the cache. That fails more tools than it mends. |
| `redirect_dir` for an ordinary account, to rename old folders | The kernel refuses the mount. |
| Another group's folder made ahead in the upper layer, or given its own overlay | New files work in that folder, and not in those below it. An old file can't be changed. To be whole, each job would need a walk of the home and a real copy of all such files. |

None was built. These two limits fail loudly, never pass a broken change, and have a remedy each.

## Wider rules for the locks that go unnoticed

Each was tried on a copy of `own_locks.py`, beside a neighbour, with jobs from `experiments/job_homes.py` and a few more. The machine was busy.

| rule | it notices | why it lost |
| --- | --- | --- |
| No limit on depth | A lock five levels deep, if the job has made little else | Once the job had made a venv in the home, the worker missed that lock, and also a `mkdir ~/busy` of one second, which it notices today. Looks take longer, and so come seldom. |
| Up to 100 entries a look below the fourth level | That lock, also beside a venv, but not beside a copied source tree | Reinstalling `setuptools` in a venv of the home passed for a lock in 6 of 6 runs, against none today. Pip deletes small files and puts them back. Such a job runs twice, and alone. |
| No list of tools | A `flock` in `~/.cargo` | `cargo test`, `cargo install` and Java's preferences ran alone. Their own locks are the same call. |
| Anything small that a job leaves counts | `mkdir ~/busy`, held at the end | So did 4 of 11 ordinary jobs: a venv in the home, `pip install --user`, `npm install -g` and `npm config set`. Each failure of such a job would empty the machine and run again. |

None was kept. Today's rule already errs that way once: reinstalling a package whose small script is in `~/venv/bin` makes a job run alone. That costs only time, and sparing programs could miss a real token.
Nothing was left to try for links, groups and renames, which the kernel refuses.

## Limits, and not bugs

For 0.5.0 an outside study argued that the three have no safe fix, and we checked its argument. `experiments/home_edges.sh` gave the same refusals again on Linux 7.3. The study also tried a lasting home on a running gate, where a broken change merged on a module that a failed one had left. That was not repeated here.
Two more ideas failed on paper. A checkout inside `~/.cache` could link from there, but no longer from `/tmp` or the other caches. More groups can be mapped only if root has granted them to the account.

So the manual states each as a limit, with its remedy, and each remedy has a test. No more rules for noticing locks will be added: every wider one above made ordinary jobs run alone.
