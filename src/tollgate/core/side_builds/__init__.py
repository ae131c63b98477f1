"""What is built without deciding anything? A *side build* is a try, or a job that does not vote.

Read in this order:

    model                what the gate keeps of one
    lifecycle            takes it from its request to its result
    apply_side_builds    its transitions
    advice               what a change keeps of its jobs that do not vote
"""
