# A virtual environment in `/tmp` silently became its base Python

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** With `/tmp/NAME/bin` on `PATH`, `python` ran without the environment's packages. A test that needed one was skipped, and a break landed.

**Cause.** The job's own `/tmp` got the folders `bin` and `lib`, but not `pyvenv.cfg`.

**Fix.** The job gets a copy of the whole folder of `/tmp` that holds a part of `PATH`, since any tool may need a file beside it. The same mistake hid `pyvenv.cfg` in a hidden folder, and a link on `PATH` in the session's folder, such as fnm makes.

**Test.** `test_a_tool_in_a_temporary_folder_has_all_of_its_files` and `test_so_has_one_in_a_hidden_folder_or_behind_a_link_in_one`.

**Cost.** One overlay for each such folder.
