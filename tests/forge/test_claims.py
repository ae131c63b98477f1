"""What the gate learns of past heads where the forge shows little, or fails."""

from types import SimpleNamespace

import pytest

from tollgate.forge.claims import Claims
from tollgate.forge.interface import Event, ForgeError, History, Listing, Making, Pull, Push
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

    async def outlines(self, numbers):
        return []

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


async def test_git_tells_what_one_that_cannot_be_read_holds():
    async def covers(head):
        return head, "beneath"

    forge = Forge()
    claims = Claims(forge, SimpleNamespace(covers=covers), Memory(Rows(), "gitea"), list)
    await claims.catch_up()
    forge.now, forge.failing = 400, "histories"
    await claims.catch_up()
    assert (await claims.of(["beneath"]))["beneath"].holders == {1}


class ErasingForge(Forge):
    """At 150 the first pull request's earlier pushes are erased. The second is by the same person."""

    def __init__(self, *events):
        super().__init__()
        self.events, self.log, self.opened_at = events, [], 0
        self.clock = SimpleNamespace(latest=lambda _: self.now)

    async def histories(self, numbers):
        pulls = {1: Pull(number=1, state="open", head="new", events=self.events, opened_at=self.opened_at)}
        pulls[2] = Pull(number=2, state="open", head="top")
        commits = {1: ["new"], 2: ["top", "dropped"]}
        making = Making(frozenset({"ann"}), 10)
        return [History(pulls[each], commits[each], dict.fromkeys(commits[each], making)) for each in numbers]

    async def pushes(self, pulls, since):
        await super().pushes(pulls, since)
        return [self.log for _ in pulls]


AMENDED = Event(id="1", kind="push", at=150, before="old", commit="new")


async def doubts_after(forge, first=None):
    claims = Claims(forge, SimpleNamespace(covers=nothing), Memory(Rows(), "gitea"), list)
    forge.now = 90
    if first:
        await first(claims)
    forge.now = 100
    await claims.catch_up()
    forge.now = 200
    await claims.catch_up()
    forge.failing = ""
    await claims.catch_up()
    await claims.read([2])
    return (await claims.doubts(2, await claims.of(["dropped"])))["dropped"]


@pytest.mark.parametrize("failing", ["", "pushes"])
@pytest.mark.parametrize("is_logged", [False, True])
async def test_erased_pushes_leave_a_doubt_unless_the_log_has_them(failing, is_logged):
    forge = ErasingForge(AMENDED)
    forge.failing, forge.log = failing, [Push(150, "old", "new")] * is_logged
    assert await doubts_after(forge) == (set() if is_logged else {1})


async def test_a_change_of_target_erases_pushes_too():
    events = (Event(id="1", kind="retarget", at=150), Event(id="2", kind="push", at=150, commit="new"))
    assert await doubts_after(ErasingForge(*events)) == {1}


LOOKS_THE_SAME = pytest.mark.xfail(strict=True, raises=AssertionError, reason="both logs are empty")


@pytest.mark.parametrize("is_hidden", [False, pytest.param(True, marks=LOOKS_THE_SAME)])
async def test_one_that_was_opened_and_retargeted_unseen_leaves_a_doubt_only_if_its_log_is_hidden(is_hidden):
    forge = ErasingForge(
        Event(id="1", kind="retarget", at=150), Event(id="2", kind="push", at=150, commit="new")
    )
    forge.opened_at = 140
    assert await doubts_after(forge) == ({1} if is_hidden else set())


async def test_there_is_no_doubt_if_the_replaced_head_or_the_commit_was_seen_before():
    assert not await doubts_after(ErasingForge(AMENDED), lambda claims: claims.note_heads({1: "old"}))
    assert not await doubts_after(ErasingForge(AMENDED), lambda claims: claims.read([2]))


async def test_pushes_that_were_erased_before_the_last_listing_leave_no_doubt():
    assert not await doubts_after(ErasingForge(Event(id="1", kind="push", at=50, before="old", commit="new")))
