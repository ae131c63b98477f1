# A try gets only what is allowed

## The problem

A try runs code that nobody has reviewed. It got every variable that the gate did not recognise as a secret, by its name, by a login in a URL, or by a list of all names that main's jobs had ever called secret. A tester got six kinds of connection string through that, and two of 23 usual names. Another emptied the list of names with a restore.

## The options

| Option | Result |
| --- | --- |
| Add patterns for connection strings, and keep the list of names on the origin | It would mend the cases, but not `STRIPE_SK`, nor a variable that only an edit on its way to main lists. Not built. |
| Give a try no variable but those that the operator names | Every gate would have to name `PATH`, `HOME` and its toolchain's folders. Not built. |
| A fixed list of variables that hold only paths and locales, and those that the operator names | Chosen. It needs no memory, so a restore has nothing to lose. |

[The first design](side-builds.md) rejected such a list because toolchains need many variables. That is true, but the two mistakes differ. A missing variable fails a hint, whose log names it. A leaked one can't be taken back.

Variables that may hold a login are not on the list, even where toolchains need them: proxies, `GOPROXY`, `PIP_INDEX_URL`, and options such as `MAVEN_OPTS`.

## Sockets and files

The same idea holds for [sockets](bugs/305-sockets-and-logins-in-a-trys-reach.md): a try sees the machine through overlays, which pass none on. Landlock can refuse such calls too, but only in kernels too new to require.

Files have no such list. A job may need any of the machine's programs and libraries, in places that only the operator knows. So a try is denied each file that a withheld variable names, and [each other path](bugs/304-second-mount-shows-secrets.md) of whatever is hidden. If such a file is a link, or does not exist yet, the try sees only the entries that its folder had at the start. Kubernetes renews a token by leading its link to a new folder, which the try could otherwise read.

## What it costs

A job of `true` was timed from its turn to its end, as root, on three shared cores of a machine with 20 mounts. Each figure is the median of six jobs, and old and new took turns.

| | Before | After |
| --- | --- | --- |
| A sealed job | 198, 236 and 227 ms | 215, 227 and 284 ms |
| A try | 234, 267 and 237 ms | 247, 242 and 278 ms |

With 1,000 more mounts of one disk, half of them in a hidden folder, a start takes 2 to 4 s. Finding the other paths took 0.30 to 0.66 s of that at first, and takes 0.03 to 0.05 s since the table has indexes.

Jobs of different repositories still read the account's caches and share its tokens. To part those, each gate would need its own tokens and account, which is what a second installation gives. That was not built.
