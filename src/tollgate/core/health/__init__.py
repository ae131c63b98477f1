"""Is main broken, or is the test system down? While either is, a failed build blames no change.

The two look the same from here: builds of main alone fail. Read in this order:

    model             what the state keeps of that
    apply_health      how failed controls turn main red, and which builds are then excused
    main_watch        tests main until it is well again, and looks for the change that fixes it
    outages           tells a short outage from the builds that it has struck
    outage_watch      sends a build of main to confirm one, and holds the others back meanwhile
    hangs             learns how long a job may be silent
"""
