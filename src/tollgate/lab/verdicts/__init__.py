"""Measures how often the production gate fails a good change, once a build that holds it has failed.

`worlds` lists what may be wrong with the test system, and `runs` draws how builds go there. `play` takes one
suspect through the real `Gate`, and `rates` counts. `daily` turns suspects into a rate per change.
journal/wrong-verdicts.md has the method and the results.
"""
