"""The leader's side: makes packs, and fetches submodules and LFS content from other servers."""
