"""Reads what earlier releases stored, in the store and on the origin. See journal/format-7.md.

Old records and archive rows need no conversion: a field that they lack has a default, and one that has gone
is ignored.

    snapshot          fills in what an old snapshot lacks, when it is loaded
    term              takes the state to a newer format, when a term of that format begins
    endings           reads old endings, which stay on the origin for good
    checks            reads a change that left for a pending check before format 8
    format_1          moves the refs that release 0.1.0 kept for the whole repository
"""
