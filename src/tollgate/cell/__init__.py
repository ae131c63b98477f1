"""A cell stands between the leader and a few hundred workers. It holds nothing that can't be rebuilt.

`main` serves three things. `hub` passes commands and reports between machines and leaders, and keeps in
`gates` what each leader has been told. `relay` caches the leaders' packs, and `logs` keeps the jobs' output.
"""
