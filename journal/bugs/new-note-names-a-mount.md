# A lost build's note named a file that the job had not written

**Found by** the project's own tests.

**How it showed.** A job wrote in `~/.config`, and its note named a hidden folder of credentials there.

**Cause.** The watch enters only folders that have changed. So it first saw the sandbox's mounts in that folder after the job's write, and took them for new.

**Fix.** An entry of such a folder is named only if it has changed since the job began. Otherwise the folder is named.

**Test.** `tests/worker/test_home_notes.py`.

**Cost.** None.
