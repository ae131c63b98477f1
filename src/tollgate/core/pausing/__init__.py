"""May the gate merge and build just now? If not, why not?

Read in this order:

    pauses            every kind of pause, and what each holds back
    apply_pauses      the transitions of the pauses that are stored
    wording           what people are told
"""
