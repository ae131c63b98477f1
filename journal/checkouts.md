# A reused checkout trusts nothing that the last job left

## Problem

A first checkout of 500,000 files takes 13-19 s, so the files are reused. The design brief suggests `checkout -f` and `clean -ffdx`, at about 1 s (we measured 1.6 s,
with nothing to change). But the last job could write anything there, and a stale file means that a pass was for another tree.

| a job, or a fault | what plain git does | here |
| --- | --- | --- |
| Sets `assume-unchanged`, a hook or `core.fsmonitor` | Keeps the edit, or runs the job's code | `.git` is made anew, and the index is kept outside it |
| Runs `git init` in a tracked directory, or fills a submodule | Leaves it | Our own sweep |
| Moves a directory and leaves a link to it | `read-tree` saw unchanged files behind the link, and the checkout lacked them. A test found this. | The sweep runs first, and compares kinds |
| The next tree changes `.gitattributes` | Keeps the old line endings | The index is dropped |
| The worker is killed | Its git goes on writing, into the next build | Git inherits a lock that the next checkout waits for |

## Speed of the next checkout, 500,000 files

| version | s |
| --- | --- |
| `read-tree --reset -u`, which looks at the files one by one | 4.3-5.5 for a few edits; 7.8 in the benchmark |
| `checkout --force`, which does so in parallel | 2.5-3.0 for a few edits; still 7.0-8.3 in the benchmark |
| The same, with deleted paths taken out of the index first | 3.2-3.7 in the benchmark |

The gap in the middle row was first blamed on the machine's load, then on the number of edits. Neither held: 900 edits took 2.9 s. Git's trace showed 3.5 s in
`traverse_trees` whenever 300 files were *deleted*, against 0.2 s without. Git 2.56 was as slow.

Listing the tree and sweeping it is about 1.7 s of what remains. That is the price of the table above, beside a job of 35 minutes.
