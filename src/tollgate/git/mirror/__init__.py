"""The leader's copy of the origin: fetching, inspecting and maintaining it.

Start with `mirror`, which is what the rest of the coordinator calls.

- `remote` talks to the origin, `fetcher` brings in single commits, and `maintenance` repairs and tidies.
- `ancestry` says which commit contains which, and `squash_history` extends that to squashed changes.
- `inspection` and `surveyor` work out what an approval would bring into main.
- `lost` finds the commits that a forced push took off main.
"""
