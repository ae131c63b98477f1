# The first change could starve under `classic`

The storm found this with `python -m tests.simulation --first 50002 --seeds 1 --policy hostile`. Release 0.4.0 stalls on that seed too.

A build's priority was its change's place in the queue when the build was planned. As changes ahead ended, later changes moved up, and their new builds got better priorities than the head's old one. In a small pool they took every free worker, so the head never ran.

The head's waiting builds now get the first priority at every step. `tests/simulation/test_simulation.py` plays that seed. No verdict was wrong.
