# In a rootless container, a job could not delete a folder of its home

**Found by** an independent, model-run tester, who read the kernel's documentation.

**How it showed.** Under `unshare -Ur`, `rm -r` of a folder that the home already had gave "Input/output error", and a good change failed.

**Cause.** An overlay marks folders with extended attributes, and mounts even where it can't set them. The worker chose trusted attributes if its user id was 0, but only the machine's own root may set those. Tmpfs before Linux 6.6 has no others, with the same effect on an ordinary account.

**Fix.** The worker tries which attributes the overlay's folder takes. If memory takes none, the changes go to the disk.

**Test.** `test_a_job_in_a_user_namespace_makes_an_old_folder_anew` and `test_it_does_so_on_disk_where_memory_has_no_attributes`. The second uses ramfs. No old kernel was run.

**Left.** If neither memory nor the disk takes attributes, the overlay is mounted as before, with this fault.
