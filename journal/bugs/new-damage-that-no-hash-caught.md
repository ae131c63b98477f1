# Damage to a mirror that no hash caught

A test that flips bits in a mirror's indexes failed once in about 180 runs. Main had the wrong tree only in that nothing had landed. The index led from the approved commit's id to a tree, and the gate said
"is a tree, not a commit" at each try, since it had asked only for the object's kind. It now hashes such an object, up to 32 MiB, and a mismatch has the mirror checked.

Looking for that showed a worse fault, which no release had. When [the merging process](../sidecars.md) met a folder that did not match its hash, it left the merge to git, as it does after any other trouble.
Git checks no hash, and merged the wrong folder. That merge is now refused, and the mirror is checked. Each fault has a test that swaps one object for another.
