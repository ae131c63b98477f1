"""Side builds: tries, and jobs that do not vote. They decide nothing. Start with `sides.py`."""
