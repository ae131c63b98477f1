"""Takes a vetted approval to its place in the queue. `service.approvals` is the way in. Read in this order:

applicants       an approval on its way, and the lines in which it waits
admission        fetches, inspects, pins and records approvals, in batches
class_caps       holds each class of changes to its cap
signatures       refuses commits that the host would refuse as unsigned
retry            works out which ended changes a retry approves again
past_changes     reads the archive and the catalog for a retry, many changes at once
reverts          makes the commit that undoes a merged change
"""
