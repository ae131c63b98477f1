# A token file that was unreadable for a moment ended every node

**Found by** an independent, model-run tester of the core.

**How it showed.** The `cluster` token's file was unreadable for 8 s, and the store members, coordinators and cells all exited.

**Cause.** The files are read again when they change, and only a missing file was foreseen.

**Fix.** A node keeps the tokens that it last read until it can read the file again. One that has never read it says so, with the cause.

**Test.** `test_a_file_that_cannot_be_read_for_a_while_keeps_its_last_tokens`.

**Cost.** A token that is revoked in a file which the node can't read stayed valid until the node could. [That now ends after a minute](new-unreadable-file-keeps-tokens.md).
