"""When has a change failed its tests, beyond flakes and outages? Which builds does it take to show that?

`rules.verdict` is the way in. Read the rules first, since the third promise rests on them:

    controls          a control runs a suspect's tests without the suspect
    four_steps        a failure, a control's pass, a failure and a control's pass, in that order
    full_proof        how many failures and passed controls it takes besides
    early_verdict     when a change may fail before that count is complete
    signs             whether two builds failed alike

The rest only say when those builds start, so a mistake in them costs time and breaks no promise:

    full_planner      the builds of the full proof, and of the four steps
    early_planner     the builds of a large pool's early verdict, timed by `forecast`
    control_planner   starts every control, and every other build of main
"""
