"""Which tests has an admin told jobs to excuse, and in which builds? See journal/quarantine.md.

Read in this order:

    model             the list, and what the gate keeps of it
    orders            the edits of the list
    lists             which version of it each build gets
    own_files         the files that may define a test, since a change that edits one must pass it
"""
