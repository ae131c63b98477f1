# An unconfirmed `pause` that is repeated from another home makes a second pause

**Found in** the fix for [repeated pauses](new-pause-repeated-as-told.md).

**How it shows.** `pause` gets 503, and its admin repeats it on another machine. Two pauses are then in force, and `status` lists both.

**Cause.** The first run's key is kept in its home folder.

**It has no fix.** Take two histories. In one, an admin repeats the command from a new home. In the other, a second admin with the same token and words wants a pause of their own.
The second command has the same arguments and files in both, and the gate has the same state. One pause is right for the first. In the second it is [bug 222](222-two-admins-share-a-pause.md), where one admin's `resume` lets changes land during the other's freeze. Two pauses are the safe mistake.

Moving the unconfirmed pause to the second key, in place of sharing it, has the same fault. The first admin was told that it is in force, and the second's `resume` would end it.

The error now says where a run counts as a repeat. The help had said "on this machine", which was untrue of another account.

**Test.** `test_an_unconfirmed_pause_is_repeated_from_another_home` is an expected failure.
