# A token stayed valid for good if its new file could not be read

**Found by** an independent, model-run reviewer, from row A61 of [the known rows](../known-rows.md).

**How it showed.** An operator replaces a leaked token's file with one that the node's account can't read. The node went on accepting the leaked token, and said nothing.

**Cause.** The last tokens were kept while a tool replaces a file and sets its owner, with no limit in time.

**Fix.** They are kept for a minute from the first failed read. Then requests that need that file get a 503 which names it, as they would after a restart. Tokens in other files still work, and a node still presents its own last token.

**Test.** `test_a_leaked_token_ends_though_its_new_file_stays_unreadable` and `test_an_unreadable_file_stops_no_other_token`. Both fail without the fix.

**Cost.** A node whose `cluster` file stays unreadable refuses its peers until that is mended.
