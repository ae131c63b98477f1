"""What the gate learns of past heads where the forge shows little, or fails."""

from types import SimpleNamespace

import pytest

from tollgate.forge.claims import Claims
from tollgate.forge.interface import Event, ForgeError, History, Listing, Pull, Push
from tollgate.forge.memory import Memory


class Rows(dict):
    async def get(self, keys):
        return [dict.get(self, key) for key in keys]

    async def put(self, rows):
        self.update(rows)


class Forge:
    """Its one pull request is amended at 150."""

    def __init__(self):
        self.now, self.failing, self.heads, self.events = 100, "", {}, ()

    async def updated(self, since, most=None):
        return Listing([], {1: "new"} if self.now > 150 > (since or 0) else {}, self.now, {})

    async def histories(self, numbers):
        if self.failing == "histories":
            raise ForgeError("500")
        return [History(Pull(number=1, state="open", head="new", events=self.events), ["new", "beneath"])]

    async def pushes(self, pulls, since):
        if self.failing == "pushes" and pulls:
            raise ForgeError("500")
        return [[Push(150, "old", "new")] if since <= 150 else [] for _ in pulls]


async def nothing(_):
    return ()


async def test_a_head_that_only_the_timeline_names_is_learnt():
    forge = Forge()
    forge.events = (Event(id="1", kind="rejection", at=50, commit="refused"),)
    claims = Claims(forge, SimpleNamespace(covers=nothing), Memory(Rows(), "gitea"), list)
    await claims.read([1])
    assert (await claims.of(["refused"]))["refused"].heads == {1}


@pytest.mark.parametrize("failing", ["histories", "pushes"])
@pytest.mark.parametrize("fails_over", [False, True])
async def test_a_failed_reading_is_made_up_for_from_where_it_began(failing, fails_over):
    forge, memory = Forge(), Memory(Rows(), "gitea")
    first, second = (Claims(forge, SimpleNamespace(covers=nothing), memory, list) for _ in range(2))
    await first.catch_up()
    for forge.now in (400, 700):
        forge.failing = failing
        await first.catch_up()
    forge.failing, claims = "", second if fails_over else first
    await claims.catch_up()
    assert (await claims.of(["old"]))["old"].heads == {1}


async def test_a_head_from_a_webhook_is_held_but_not_as_the_first():
    claims = Claims(Forge(), SimpleNamespace(covers=nothing), Memory(Rows(), "gitea"), list)
    await claims.note_heads({2: "new"})
    await claims.read([1])
    head, beneath = (await claims.of(["new", "beneath"])).values()
    assert (head.holders, head.first, beneath.first) == ({1, 2}, 1, 1)
