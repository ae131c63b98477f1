# Someone who chose another's address as their user name could withdraw that person's changes

**Found by** an independent, model-run tester.

**How it showed.** Bob set his `preferred_username` to Ann's address, and withdrew a change that she had approved.

**Cause.** A person was known by `email`, `preferred_username` and `sub` alike, and an address counted unless it was marked as unverified.

**Fix.** Only `sub` and an address with `email_verified` count. Anyone else goes on record as `NAME (SUB)`, so the record can't be forged either. The ID token and the userinfo each vouch only for their own address. Sessions of earlier releases hold the chosen names, and are refused.

**Test.** `test_nor_by_a_username` and its neighbours in `tests/signin/test_tokens.py`.

**Cost.** Everyone signs in again. With a provider that verifies no address, people own only the changes that they approved.
