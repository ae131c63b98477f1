# A sound commit was refused for an old object of main

Found by an independent, model-run tester who read the code against git's sources.

**How it showed.** Main held a tree with a padded mode, or a very long line in `.gitattributes`. Ordinary commits got 400.

**Cause.** The strict check also covered the old objects that complete a thin pack, and every attribute file that a new tree names.

**Fix.** When git objects to something that the mirror already had, the check runs again without it. A file is excused only if main has it under such a name, so that an old file can't become a bad `.gitmodules`.

**Test.** `test_a_commit_is_not_refused_for_an_old_object_of_main` in `tests/git/test_mirror.py`.

**Cost.** One more check for each such object. None in a sound repository.
