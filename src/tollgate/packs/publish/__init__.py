"""The leader's side: makes packs, and fetches submodules and LFS content from other servers.

- `publisher` packs the builds' trees, through git (`packer`) or by itself (`small_packs`).
- `supplier` answers for everything else, from a `clone` or an `lfs` server. `addresses` decides where it may
  go and with which login, by what `main_sources` finds on main. `http` applies git's settings to it.
- `blame` decides when a server's trouble becomes a change's fault.
- `added_content` asks again before a landing, for what workers or `tree_needs` have listed. `fork_lfs` copies
  a fork's LFS content to the origin.
"""
