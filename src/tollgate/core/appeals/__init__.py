"""Was a verdict wrong? Its tree is built again on spare workers, and one that keeps passing overturns it.

An *appeal* is what the gate keeps of a failed change while that can still happen. A change that has
failed for its parents, or has left for a pending check, has one with no tree while it may return.
Read in this order:

    model             an appeal's rounds and its score
    work              which later approvals replace a change
    apply_appeals     their transitions
    pending           which verdicts came early, and still await their full proof
    proofs            finishes those proofs
    rebuilds          starts the builds of both
    aftermath         what the origin is told of each, and `apply_restores` how a restore takes that back
    returns           queues the change again, or says why not
"""
