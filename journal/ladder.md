# A ladder of overlapping builds proves a verdict

In a pool of 100 builds or more, a change is failed by a ladder (`core/verdicts/ladder.py`), where release 0.4.0 ran three builds in turn.
