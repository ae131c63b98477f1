# Isolation failed good jobs

**Found by** an independent, model-run tester of the workers.

**How it showed.** `uv tool install` passed once on a machine and then failed for ever. In a container, a job could not write `/etc/hosts`.

**Cause.** The tool's command ended with the job, and the record of it stayed. Every mount below a copied folder was made read-only.

**Fix.** The record is in the home, which now [ends with the job](073-files-left-in-home.md). Mounts below a copied folder are copied too.

**Test.** `test_a_tool_that_a_job_installs_goes_together_with_its_record` and `test_a_job_writes_its_own_copy_of_what_is_mounted_in_a_copied_folder`.

**Cost.** Each job installs such a tool anew.
