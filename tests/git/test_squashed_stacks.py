"""Seeded stacks on real git. `STACK_SEEDS=2000` plays more.

Every line is unique and keeps its place, so the oracle reads what a commit holds, and merges nothing.
"""

import itertools
import os
import random
from collections import Counter

import pytest

from tests.git.test_merges_of_main import Stack
from tollgate.git.merge.merge_tree import Conflicted

SEEDS = int(os.environ.get("STACK_SEEDS", "40"))
AT_ONCE = 10
PLACES = [(file, line) for file in "ab" for line in range(12)]

Place = tuple[str, int]
# A place that it lacks is a deleted line. A file's name is in the place of its line -1.
Text = dict[Place, str]


class Play:
    def __init__(self, stack: Stack, seed: int) -> None:
        self.stack, self.host, self.chance = stack, stack.host, random.Random(seed)
        self.numbers = itertools.count()
        self.first: Text = dict.fromkeys(PLACES, "first") | {(file, -1): file for file in "ab"}
        self.host.set_main(self.write(self.host.main, self.first))

    def read(self, commit: str) -> Text:
        text = Text()
        for row in self.host.git("grep", "", commit).splitlines():
            _, name, file, line, word = row.split(":")
            text |= {(file, int(line)): word, (file, -1): name}
        return text

    def write(self, parent: str, text: Text) -> str:
        files = {text[file, -1]: "" for file in "ab"}
        for file, line in filter(text.__contains__, PLACES):
            files[text[file, -1]] += f"{file}:{line}:{text[file, line]}\n"
        return self.host.commit(parent, files, extra="deleteall\n")

    def edit(self, parent: str) -> str:
        """It changes, deletes or puts back a few lines, or moves a file."""
        chance, text = self.chance, self.read(parent)
        for _ in range(chance.choice((1, 1, 2))):
            edited = [place for place in PLACES if text.get(place) != "first"]
            place = chance.choice(edited if edited and chance.random() < 0.4 else PLACES)
            word = f"edit{next(self.numbers)}"
            match chance.choice(("change", "change", "change", "delete", "undo", "undo", "move")):
                case "change":
                    text[place] = word
                case "delete":
                    text.pop(place, None)
                case "undo":
                    text[place] = "first"
                case "move":
                    text[place[0], -1] = word
        return self.write(parent, text)

    def layers(self, base: str) -> list[str]:
        return [base := self.edit(base) for _ in range(self.chance.randint(2, 4))]

    async def conflicts(self, commit: str) -> bool:
        leader = self.stack.leader
        history = (await leader.origin.read_main()).history
        return isinstance(
            await leader.merger.merge(leader.merger.start_from(history), commit, history), Conflicted
        )

    def edits(self, old: str, new: str) -> dict[Place, str | None]:
        before, after = self.read(old), self.read(new)
        return {place: after.get(place) for place in before | after if before.get(place) != after.get(place)}

    def lacks(self, base: str, commit: str) -> set[Place]:
        """The edits between those two that main has not."""
        main = self.read(self.host.main)
        return {place for place, word in self.edits(base, commit).items() if main.get(place) != word}


@pytest.fixture
async def stack(host, leaders):
    return Stack(host, await leaders.next(merge_method="squash"))


@pytest.mark.parametrize("first", range(0, SEEDS, AT_ONCE))
async def test_nothing_lands_with_work_missing_and_the_advice_loses_no_edit(stack, host, first):
    seen = Counter[str]()
    for seed in range(first, first + AT_ONCE):
        play = Play(stack, seed)
        layers = play.layers(base := host.main)
        # The bottom may have gone on since its child forked, and then counts as it was approved.
        bottom = play.chance.choice((layers[0], layers[0], play.edit(layers[0])))
        corrected = play.edits(layers[0], bottom).keys()
        await stack.land(bottom)
        for parent, commit in itertools.pairwise(layers):
            for _ in range(play.chance.choice((0, 1, 2))):
                host.set_main(play.edit(host.main))
            advice = await stack.objection(commit)
            assert stack.audit_accepts(commit) == (not advice), seed
            if advice:
                seen["refused"] += 1
                if moved := stack.follow(advice, commit):
                    await stack.land(moved)
                    assert not play.lacks(parent, commit), seed
                break
            if await play.conflicts(commit):
                break
            await stack.leader.land(commit)
            seen["landed"] += 1
            assert play.lacks(base, commit) <= corrected, seed
            assert not play.lacks(parent, commit), seed
    assert seen.keys() == {"landed", "refused"}


@pytest.mark.parametrize("first", range(0, SEEDS, AT_ONCE))
async def test_a_straight_stack_is_never_refused(stack, host, first):
    followed = 0
    for seed in range(first, first + AT_ONCE):
        play = Play(stack, seed)
        layers = play.layers(host.main)
        for _ in range(play.chance.choice((0, 1, 2))):
            host.set_main(play.edit(host.main))
        for parent, commit, child in zip([None, *layers], layers, [*layers[1:], None], strict=False):
            assert await stack.objection(commit) is None, seed
            if await play.conflicts(commit):
                break
            assert not child or await stack.objection(child, commit) is None, seed
            await stack.leader.land(commit)
            followed += bool(parent)
    assert followed
