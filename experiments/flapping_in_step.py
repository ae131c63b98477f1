"""Plays good suspects through a service that flaps twice a run, for ever. See journal/verdict-first.md.

python -m experiments.flapping_in_step FIRST_SEED END_SEED
"""

import sys
from collections import Counter
from random import Random
from unittest.mock import patch

from tollgate.lab.verdicts import play
from tollgate.lab.verdicts.runs import MINUTE, START, Runs
from tollgate.lab.verdicts.worlds import RULES, WORLDS

WORLD = WORLDS["flapping, 10 min slower"]


def in_step(random: Random) -> Runs:
    runs = Runs(WORLD, random, tilted=True)
    runs._share = 0.02
    runs.first = runs.course("with")
    runs._period = MINUTE * random.uniform(17.5, 19.5)
    runs._spell = runs._period * random.uniform(0.5, 0.75)
    runs._spell_began = START + runs.first.exposed - random.random() * runs._spell
    return runs


def main(first: int, end: int) -> None:
    endings, builds = Counter[str](), 0
    with patch.multiple(play, GIVEN_UP_AT=START + 26 * 60 * MINUTE, MOST_BUILDS=400):
        for random in map(Random, range(first, end)):
            suspect = play.Play(WORLD, RULES["small"], in_step(random), random)
            endings[suspect.run()] += 1
            builds += suspect.state.next_build
    print(dict(endings), f"in {builds:,} builds")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
