"""Tells whether the store lacks records, as after a restore, and gets them back from the origin.

`landing.takeover` drives this. Every new leader uses the first group, and after a failover that is all.

    standing         classifies the store, with no I/O: current, behind, another gate's, or refused
    comparison       reads the facts for that
    lineage          finds out whether the origin's refs continue this store's record
    last_seen        has how far each coordinator saw the record get
    unfinished       keeps the terms that never reached the origin from making an old store look current

A store that is behind then catches up:

    recovery         skips the ids that may have been used, and records the endings and pins of the origin
    admin_commands   brings back the pauses, promotions and drains that admins ordered
    appeals          brings back what has become of each verdict, and what its rebuilds need
    doubts           finds the pins and appeals that can't be trusted
    restore_notes    has what a coordinator's own folder knows, and the origin may not

`own_backup` is for `tollgate store restore`, which must not overwrite one gate with another's backup.
"""
