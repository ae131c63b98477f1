# Quarantine

In a trial, one test on main that failed one run in ten made a single verdict take 39 builds. Nobody could do anything but queue a fix behind it.
