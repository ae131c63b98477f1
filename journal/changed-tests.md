# Checking the tests that the fixes changed

What follows is the checker's own account, and not the authors'.

An independent, model-run checker read the changes to existing tests, the simulator's referee, the audit and the independent check. It also ran each adapted script once on 0.3.0, and each still showed its bug.
The scripts for bugs 56 and 57 are weaker than their originals, so those bugs stay open in part. The others are as strict, or follow a changed procedure.

Most changed tests are as strict, or follow a fix, such as the longer waits that a verdict's proof needs. Some are weaker. The two live fault trials no longer fail when the queue crawls, and the selective one may
withdraw a change to end a pause. A red stand-in, and links across a job's home, had passing tests in 0.3.0, and are now expected failures. All of these are known issues. Three simulator checks that pin no wait were
loosened slightly, and their old forms fail on the new code.

It found no check of lost data or of an untested landing removed. Two checks became looser with their fixes: the independent check accepts a base that the gate made in more builds, and the audit does not
merge again a conflict whose verdict has a note. An exception in the referee was too wide, and was narrowed. The checker did not run the mutations, or the adapted scripts on the new code.
