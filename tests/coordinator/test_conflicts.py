import asyncio
import math

from tests.coordinator.rig import until
from tests.git.rig import LINES
from tollgate.coordinator.merging import rivals
from tollgate.git.merge.conflicts import ConflictFinder


async def test_a_conflict_names_its_rival_whether_that_was_queued_or_had_landed(site):
    leader = await site.elect()
    host, site.farm.held = site.host, True
    edits = (("line 3", "first"), ("line 15", "harmless"), ("line 3", "second"), ("line 3", "third"))
    commits = [host.commit(host.first, {"src/lines.txt": LINES.replace(*each)}) for each in edits]
    rival, _, behind = [await site.approve(commit) for commit in commits[:3]]
    await until(lambda: any(each.broken for each in leader.leader.engine.state.candidates.values()))
    site.farm.held = False
    verdicts = [await site.verdict(behind.id), await site.verdict((await site.approve(commits[3])).id)]
    assert [(each.reason, list(each.because_of)) for each in verdicts] == [("conflict", [rival.id])] * 2
    await site.check()


async def test_once_the_allowance_is_spent_no_merge_waits_for_the_search(site, monkeypatch):
    monkeypatch.setattr(rivals, "ALLOWED_SECONDS", -math.inf)
    may_search, find = asyncio.Event(), ConflictFinder.find_first

    async def slow_find(*arguments):
        await may_search.wait()
        return await find(*arguments)

    monkeypatch.setattr(ConflictFinder, "find", slow_find)
    monkeypatch.setattr(ConflictFinder, "find_first", slow_find)
    leader, host = await site.elect(), site.host
    edits = (("line 18", "a"), ("line 3", "first"), ("line 9", "b"), ("line 3", "second"), ("line 15", "c"))
    commits = [host.commit(host.first, {"src/lines.txt": LINES.replace(*each)}) for each in edits]
    _, rival, _, loser, behind = [await site.approve(commit) for commit in commits]
    assert (await site.verdict(behind.id)).state == "merged"
    engine = leader.leader.engine
    assert loser.id not in engine.submit(lambda gate, _: gate.archivable(10)).changes
    may_search.set()
    await until(lambda: engine.state.changes[loser.id].because_of)
    assert list((await site.verdict(loser.id)).because_of) == [rival.id]
    await site.check()
