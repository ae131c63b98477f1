# A job read the admin's token and `~/.ssh` through a second mount of the same disk

**Found by** an independent, model-run tester.

**How it showed.** The gate's folder and the home were bind mounts from a data disk. A try opened `tokens/admin` and `.ssh/id_ed25519` under the disk's own path.

**Cause.** The sandbox knew a hidden file by its real path alone, and showed every other mount.

**Fix.** The kernel's table of mounts gives each mount's device and its root within that. From those, `sandbox/mount_table.py` works out every other path of a hidden file or folder, of any part of it, and of whatever is mounted in it. Each gets the same rule. This is done once, where the rules are settled, so it covers the gate's files, other checkouts, credentials, the settings that lose their logins, and what a try is denied.

**A wrong guess.** At first every part of a hidden folder was hidden wherever it was mounted. That took `/etc/resolv.conf` from a try whose machine mounts it from a listed folder. It would also hide the home of an operator who hides its data disk, and `/usr` with a hidden chroot. So a part stays if it holds the home, a temporary folder, or one of the system's folders. The secrets within it have rules of their own.

**Test.** `test_a_secret_is_hidden_at_each_of_its_paths` and `test_a_hidden_folder_does_not_hide_the_system_that_is_mounted_in_it`, in `tests/worker/test_other_mounts.py`.

**Cost.** See [the decision](../allow-list-for-tries.md#what-it-costs).

**What stays.** The table does not show a hard link, a copy, or a second view that a file server, FUSE or an overlay gives of the same file.
