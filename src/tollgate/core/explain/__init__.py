"""What is an author told about a failure? Nothing here decides a verdict.

Read in this order:

    explanation       the evidence in sentences, and the other changes that the failure is due to
    partner_search    looks, on spare workers, for a landed change that the failed one clashes with
    bisection         chooses the builds of that search
    id_lists          ids of changes as people read and write them
"""
