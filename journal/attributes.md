# Merging by `.gitattributes`

## The problem

Git reads no attributes in a bare repository. A lock file marked `merge=binary` was spliced and landed. The audit agreed, as it merged the
same way. In a clone, `git merge` reads the files in the work tree, which are our side's as they were before the merge.

## Options

| option | outcome |
| --- | --- |
| `git --attr-source` | Git 2.39 lacks it. Not built. |
| Match the patterns in Python, or with libgit2 | A second reading of macros, quoting and precedence, and git would still need the files to follow a rename. Not built. |
| Only the files above the paths that the change edits | Wrong when our side has moved the file under other rules. Not built. |
| **A work tree that holds only the attribute files** | Git does all the reading. A long-lived git keeps what it has read, so each set of files has its own processes. |

Finding the files walks the whole tree once, and differences after that. Futures share one set until a change touches such a file, so
most merges never look. The memory of git's file merges was keyed by three versions. It now also has the path and the attribute files above it.

## How it was checked

`tests/git/test_attributes.py` makes random stacks, renames and edits of rules, and compares the gate and the audit with `git merge` in a real clone.
60 more seeds of 54 merges ran on git 2.39.5 and on 2.56.0. On each, 59 agreed throughout. In the other, the clone refused to merge over
what it took for local changes, so the rest of that seed was not compared. An earlier form of the test met that with `text eol=crlf`.
