# An edit of a quarantined test's own file was excused, if that file spelled no part of its name

**Found by.** The project's own records of 0.7.0.

**How it showed.** A test whose name is built at run time was quarantined. A change that broke it in its own file landed.

**Cause.** For a name of no known form, the gate watches each file that has any of the name's words. It never checked that such a file exists.

**Fix.** `quarantine add` searches main for a file that has all of the words, and asks for `--file` if it finds none within ten seconds. The names of Go, Gradle and Bazel need no search, since those tools take a name from the file or its folder. An unrelated file with all the words can still stand in for the real one.

**Test.** `test_a_name_that_no_file_spells_needs_its_file`.

**Cost.** One `git grep` for each such command. A script that quarantines such names must pass `--file`.
