"""Writes a build's tree to a clean checkout, and verifies it.

A checkout is reused from job to job, though the last job may have done anything to it. Read from the top:

- `workspace` is what a runner calls. It tries again, and decides whose fault a failure is.
- `contents` fills one checkout: its `.git` (`git_dir`), its LFS files (`lfs_content`, `lfs_files`), and its
  submodules.
- `worktree` brings one repository's files to the next tree. It sweeps (`clean`), lets git write, checks the
  result (`verify`), and dates the files (`file_times`, `index_slices`).
- `trees` reads the borrowed objects, and `files` has the tools that the others share.
- `slots` moves the finished checkout to where a job that is not sealed can use it.
"""
