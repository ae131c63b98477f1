from tests.coordinator.rig import until
from tests.git.rig import LINES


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
