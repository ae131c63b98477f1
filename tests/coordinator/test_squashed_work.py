"""`merged` means that the approved work is on main, whatever squashes its branch has been through."""

import pytest

from tests.coordinator.backups import catch_up_from, resume, take_backup
from tests.coordinator.rig import until
from tests.coordinator.test_revert import land_first, landed, names, revert, with_main
from tests.git.rig import LINES
from tollgate.base.errors import Conflict, Gone
from tollgate.coordinator.restore.lineage import Lineage
from tollgate.coordinator.service.commands import THE_GATE
from tollgate.core.model import Build, Probe

FILE = "src/lines.txt"


@pytest.fixture
async def host(site):
    site.configure("repo", merge_method="squash")
    await site.elect()
    return site.host


def lines(**edits: str) -> dict[str, str]:
    """Such as `lines(_3="new")`."""
    return {FILE: "".join(f"{edits.get(f'_{n}', line)}\n" for n, line in enumerate(LINES.splitlines()))}


def resolved(host, commit: str, files: dict[str, str]) -> str:
    """A merge of main that its author has resolved by hand."""
    tree = host.tree(host.commit(host.main, files))
    merge = host.git("commit-tree", "-mMerge main", "-p", commit, "-p", "main", tree)
    host.git("update-ref", f"refs/heads/resolved-{merge}", merge)
    return merge


async def switch(site, method: str) -> None:
    await site.current.kill()
    site.configure("repo", merge_method=method)
    await site.elect()


@pytest.mark.parametrize("method", ["squash", "merge"])
async def test_a_reverted_branch_that_has_merged_main_lands_whole(site, host, method):
    await revert(site, await landed(site, feature := host.change("A")))
    await switch(site, method)
    again = with_main(host, host.change("B", feature))
    await landed(site, host.change("C"))
    await landed(site, again)
    assert names(site) == "ABC"


@pytest.mark.parametrize("parent", ["queued", "squashed"])
async def test_a_child_of_such_a_branch_may_delete_what_it_brought_back(site, host, parent):
    await revert(site, await landed(site, feature := host.change("A")))
    site.farm.held = parent == "queued"
    again = await site.approve(with_main(host, host.change("B", feature)))
    if parent == "squashed":
        await site.verdict(again.id)
    child = await site.approve(host.commit(again.commit, {"src/A.txt": None}))
    site.farm.held = False
    assert ((await site.verdict(child.id)).state, names(site)) == ("merged", "B")


async def test_a_branch_that_contains_main_lands_as_it_is(site, host):
    await landed(site, mine := host.commit(host.first, lines(_3="mine")))
    await landed(site, host.commit(host.main, lines(_3="theirs")))
    await landed(site, commit := host.commit(resolved(host, mine, lines(_3="both")), lines(_3="again")))
    assert host.tree("main") == host.tree(commit)


async def test_a_stack_may_merge_main_between_the_squashes_of_its_parents(site, host):
    a = host.commit(host.first, lines(_3="a"))
    b = host.commit(a, lines(_3="a", _10="b"))
    await landed(site, a)
    await landed(site, host.commit(host.main, lines(_3="a", _15="other")))
    c = host.commit(resolved(host, b, lines(_3="a", _10="b", _15="other")), lines(_3="c"))
    await landed(site, b)
    await landed(site, c)
    assert host.tree("main") == host.tree(c)


async def queued_after_a_blind_merge(site, host):
    """The top of a stack whose middle takes back the bottom's line, once it has ended."""
    bottom = host.commit(host.first, lines(_3="bottom"))
    middle = host.commit(bottom, lines())
    await landed(site, bottom)
    site.farm.held = True
    await site.approve(middle)
    top = await site.approve(with_main(host, host.change("C", middle)))
    site.farm.held = False
    return await site.verdict(top.id)


async def test_a_top_whose_merge_of_main_undid_its_parent_is_refused(site, host):
    top = await queued_after_a_blind_merge(site, host)
    assert "only part of its stack had been squashed" in top.verdict
    with pytest.raises(Conflict, match="only part of its stack had been squashed"):
        await site.approve(top.commit, "again")
    await landed(site, with_main(host, top.commit))
    assert (host.git("show", f"main:{FILE}"), names(site)) == (LINES.strip(), "C")


async def test_the_audit_accepts_the_failure_of_such_a_top(site, host):
    await queued_after_a_blind_merge(site, host)
    await site.check()


@pytest.mark.parametrize("since", [{}, lines(_3="later")], ids=["as it is", "edited since"])
@pytest.mark.parametrize("more", [{}, {"src/A.txt": "A"}], ids=["one line", "and a file"])
async def test_a_reverted_branch_that_has_not_merged_main_is_refused(site, host, since, more):
    await revert(site, await landed(site, feature := host.commit(host.first, lines(_3="mine") | more)))
    host.set_main(host.commit(host.main, since))
    for commit in (feature, host.change("B", feature)):
        with pytest.raises(Conflict, match=r"have been undone since.*merge main into the branch"):
            await site.approve(commit, "again")


async def test_a_child_that_undoes_its_reverted_parent_too_lands(site, host):
    await revert(site, await landed(site, feature := host.change("A")))
    await landed(site, host.commit(feature, {"src/A.txt": None, "src/B.txt": "B"}))
    assert names(site) == "B"


async def reverted_by_hand(site, host, later: str = "_6") -> tuple[str, str]:
    """A feature that has landed, and a commit that reverts it after an edit of the line `later`."""
    await landed(site, feature := host.commit(host.first, lines(_3="mine")))
    message = f"Revert\n\nThis reverts commit {host.main}.\n"
    await landed(site, host.commit(host.main, lines(_3="mine", **{later: "theirs"})))
    return feature, host.commit(host.main, lines(**{later: "theirs"}), message)


async def test_a_branch_that_is_queued_behind_a_revert_by_hand_fails(site, host):
    feature, undoing = await reverted_by_hand(site, host)
    site.farm.held = True
    await site.approve(undoing)
    again = await site.approve(host.change("B", feature))
    site.farm.held = False
    assert "have been undone since" in (await site.verdict(again.id)).verdict


async def test_a_branch_on_an_earlier_commit_of_its_parent_needs_that_work_too(site, host):
    first = host.commit(host.first, lines(_3="mine"))
    id = await landed(site, host.commit(first, lines(_3="mended")))
    await landed(site, host.change("B", first))
    site.farm.held = True
    await site.ask(lambda service: service.revert(id, THE_GATE))
    again = await site.approve(host.change("C", first))
    site.farm.held = False
    assert "have been undone since" in (await site.verdict(again.id)).verdict
    await site.check()


async def test_a_revert_that_was_reverted_has_undone_nothing(site, host):
    feature, undoing = await reverted_by_hand(site, host)
    await revert(site, await landed(site, undoing))
    await landed(site, host.change("B", feature))


async def test_a_later_look_alike_is_not_taken_for_the_reverted_file_moved(site, host):
    await revert(site, await landed(site, feature := host.commit(host.first, {"src/A.txt": LINES})))
    await landed(site, host.commit(host.main, {"alike": LINES}))
    with pytest.raises(Conflict, match="have been undone since"):
        await site.approve(host.change("B", feature))


async def test_a_revert_that_was_resolved_by_hand_is_found(site, host):
    feature, undoing = await reverted_by_hand(site, host, "_4")
    await landed(site, undoing)
    with pytest.raises(Conflict, match="have been undone since"):
        await site.approve(host.change("B", feature))


@pytest.mark.parametrize("how", ["reworded", "by the approved id", "in part"])
async def test_a_branch_is_not_merged_without_work_that_main_has_undone(site, host, how):
    feature = host.commit(host.first, lines(_3="mine") | ({"src/A.txt": "A"} if how == "in part" else {}))
    await landed(site, feature)
    later = {} if how == "in part" else {"_6": "theirs"}
    await landed(site, host.commit(host.main, lines(_3="mine", **later) | {"src/C.txt": "C"}))
    message = f"Revert\n\nThis reverts commit {feature}.\n" if how == "by the approved id" else "Back it out"
    site.farm.held = True
    await site.approve(host.commit(host.main, lines(**later), message))
    again = await site.approve(host.change("B", feature))
    site.farm.held = False
    assert f"{FILE} have been undone since" in (await site.verdict(again.id)).verdict
    await site.check()


async def test_a_revert_is_found_under_many_later_edits(site, host):
    await revert(site, await landed(site, feature := host.commit(host.first, lines(_3="mine"))))
    for number in range(40):
        host.set_main(host.commit(host.main, lines(_3=f"later {number}")))
    with pytest.raises(Conflict, match="have been undone since"):
        await site.approve(host.change("B", feature))


@pytest.mark.parametrize(
    "edit", [{FILE: None, "src/moved": lines(_3="mine")[FILE]}, {"NEWS": "old\nmine\nmore\n"}]
)
async def test_work_that_main_has_moved_or_added_to_is_not_undone(site, host, edit):
    host.set_main(host.commit(host.first, {".gitattributes": "NEWS merge=union\n", "NEWS": "old\n"}))
    await landed(site, parent := host.commit(host.main, lines(_3="mine") | {"NEWS": "old\nmine\n"}))
    await landed(site, host.commit(host.main, edit))
    before = host.main
    await landed(site, host.change("B", parent))
    assert host.git("diff", "--name-only", before, "main") == "src/B.txt"
    await site.check()


@pytest.mark.parametrize("how", ["amended", "put back"])
@pytest.mark.parametrize("fork", ["its last commit", "an earlier one"])
async def test_a_child_of_a_squash_that_was_rewritten_must_merge_main_first(site, host, how, fork):
    parent = host.change("A")
    await landed(site, parent if fork == "its last commit" else host.commit(parent, {"mended": "yes"}))
    squash = host.main
    host.set_main(host.first)
    if how == "amended":
        message = "Reworded" + host.git("log", "-1", "--format=%B", squash)
        host.set_main(host.commit(host.first, {"src/A.txt": "A\n"}, f"{message}\n"))
    else:
        await landed(site, host.change("B"))
        host.set_main(with_main(host, squash))
    with pytest.raises(Conflict, match="was squashed as change 1, and main has been rewritten"):
        await site.approve(child := host.commit(parent, {"src/A.txt": None}))
    await landed(site, host.commit(with_main(host, child), {"src/A.txt": None}))
    assert "A" not in names(site)


@pytest.mark.parametrize("text", ["A\n", "amended too\n"])
async def test_a_child_that_undoes_part_of_a_squash_with_no_trailers_is_refused(site, host, text):
    await landed(site, parent := host.change("A"))
    host.set_main(host.commit(host.first, {"src/A.txt": text}, "A better title\n"))
    with pytest.raises(Conflict, match="a merge would drop some of the edits"):
        await site.approve(host.commit(parent, {"src/A.txt": None, "notes": "it is gone"}))


@pytest.mark.parametrize("merged", ["the old main", "the new main"])
async def test_so_is_one_that_has_merged_a_main_without_that_squash(site, host, merged):
    await landed(site, host.change("B"))
    parent, before = host.change("A", host.first), host.main
    updated = with_main(host, parent)
    await landed(site, parent)
    await site.current.kill()
    if merged == "the new main":
        host.set_main(before := host.commit(before, {"other": "work"}))
        updated = with_main(host, parent)
    host.set_main(host.commit(before, {"src/A.txt": "A\n"}, "A better title\n"))
    await site.elect()
    await landed(site, host.change("C", host.main))
    await switch(site, "squash")
    with pytest.raises(Conflict, match="a merge would drop some of the edits"):
        await site.approve(host.commit(updated, {"src/A.txt": None, "notes": "it is gone"}))
    updated = with_main(host, updated)
    sibling = with_main(host, host.change("D", parent))
    await landed(site, host.commit(updated, {"src/A.txt": None}))
    await landed(site, sibling)
    assert names(site) == "BCD"


async def test_so_is_one_that_was_queued_before_that_squash_came_and_no_other(site, host):
    await landed(site, parent := host.change("A"))
    host.set_main(host.first)
    site.farm.held = True
    undoing = await site.approve(host.commit(parent, {"src/A.txt": None, "notes": "it is gone"}))
    adding = await site.approve(host.change("B", parent))
    host.set_main(host.commit(host.first, {"src/A.txt": "A\n"}, "A better title\n"))
    site.farm.held = False
    assert "would drop some of the edits" in (await site.verdict(undoing.id)).verdict
    assert (await site.verdict(adding.id)).state == "merged"
    await site.check()


@pytest.mark.parametrize("then", ["nothing", "a queued edit", "a landed edit"])
async def test_a_branch_that_is_queued_behind_its_own_revert_fails_and_says_why(site, host, then):
    id = await landed(site, feature := host.commit(host.first, lines(_3="mine")))
    site.farm.held = True
    undoing, _ = await site.ask(lambda service: service.revert(id, THE_GATE))
    if then != "nothing":
        edit = await site.approve(host.commit(host.first, lines(_3="theirs")))
    again = await site.approve(host.change("B", feature))
    if then == "a landed edit":
        await site.current.kill()
        host.set_main(undoing.commit)
        host.set_main(with_main(host, edit.commit))
        await site.elect()
    site.farm.held = False
    assert f"{FILE} have been undone since" in (await site.verdict(again.id)).verdict
    await site.check()


async def test_later_work_in_a_squashed_parents_file_does_not_stop_its_children(site, host):
    await landed(site, parent := host.commit(host.first, lines(_3="parent") | {"src/A.txt": "A"}))
    await landed(site, host.commit(host.main, lines(_3="parent", _6="later")))
    site.farm.held = True
    await site.approve(host.commit(parent, lines(_3="parent", _9="more")))
    sibling = await site.approve(host.change("B", parent))
    site.farm.held = False
    assert ((await site.verdict(sibling.id)).state, names(site)) == ("merged", "AB")
    await site.check()


@pytest.mark.parametrize(("method", "ending"), [("squash", "failed"), ("merge", "merged")])
async def test_a_queued_parent_that_a_sibling_undoes_counts_only_if_it_is_to_be_squashed(
    site, host, method, ending
):
    if method == "merge":
        await landed(site, host.change("Z"))
        await switch(site, method)
    site.farm.held = True
    await site.approve(parent := host.commit(host.main, lines(_3="parent") | {"src/A.txt": "A"}))
    await site.approve(host.commit(parent, {"src/A.txt": None}))
    child = await site.approve(host.change("B", parent))
    site.farm.held = False
    assert (await site.verdict(child.id)).state == ending
    await site.check()


async def test_the_audit_does_not_take_a_childs_own_edit_for_squashed_work(site, host):
    await landed(site, parent := host.change("A"))
    await landed(site, host.commit(host.main, {"moved": LINES}))
    await landed(site, host.commit(host.main, {FILE: None}))
    await landed(site, host.commit(parent, lines(_3="child")))
    await site.check()


async def test_a_child_keeps_its_edits_after_a_switch_to_merge(site, host):
    await landed(site, parent := host.commit(host.first, lines(_3="parent") | {"src/A.txt": "A"}))
    await switch(site, "merge")
    await landed(site, host.change("B"))
    await switch(site, "merge")
    await landed(site, host.commit(parent, lines(_3="child") | {"src/A.txt": None}))
    assert (names(site), host.git("show", f"main:{FILE}")) == ("B", lines(_3="child")[FILE].strip())


@pytest.mark.parametrize("method", ["merge", "squash"])
@pytest.mark.parametrize("how", ["landed before", "landed since", "pushed since"])
async def test_a_commit_that_was_forced_off_main_does_not_come_back(site, method, how):
    site.configure("repo", merge_method=method)
    state, host = (await site.elect()).leader.engine.state, site.host
    secret = host.change("Secret")
    site.farm.held = how != "landed before"
    if how != "pushed since":
        parent = await site.approve(secret)
    if how == "landed before":
        await site.verdict(parent.id)
        site.farm.held = True
    child = await site.approve(host.change("B", secret))
    if how == "landed since":
        await land_first(site)
    elif how == "pushed since":
        host.set_main(secret)
        await until(lambda: state.main == secret)
        # Once it is answered, the push is in the store too.
        assert (await site.change(child.id)).covers == (child.commit,)
    await site.current.kill()
    host.set_main(host.first)
    site.farm.held = False
    await site.elect()
    failed = await site.verdict(child.id)
    assert f"would bring back commit {secret[:12]}" in failed.verdict
    assert set(failed.covers) <= set(child.covers)
    await landed(site, host.change("C"))
    assert names(site) == "C"
    await site.check()


async def test_a_move_of_main_under_a_deep_stack_records_only_what_arrived(site):
    state, host = (await site.elect()).leader.engine.state, site.host
    site.farm.held, commits = True, [host.first]
    for name in "ABCDEF":
        commits.append(host.change(name, commits[-1]))
    changes = [await site.approve(commit) for commit in commits[2:]]
    host.set_main(commits[1])
    await until(lambda: state.main == commits[1])
    assert (await site.change(changes[-1].id)).covers == tuple(commits[:1:-1])
    assert [event["commits"] for event in await site.events("reached")] == [[commits[1]]]
    assert not any(event["covers"] for event in await site.events("main_moved"))
    site.farm.held = False
    assert (await site.verdict(changes[-1].id)).state == "merged"


async def test_a_probe_for_a_partner_merges_as_a_landing_would(site, host):
    await landed(site, parent := host.change("A"))
    onto, probes = host.main, site.current.leader._assembler.probes
    site.farm.held = True
    child = await site.approve(host.commit(parent, {"src/A.txt": None}))
    build = Build(
        id=0,
        kind="scout",
        candidate=0,
        change=child.id,
        base=onto,
        base_depth=0,
        job="",
        shards=1,
        planned_at=0,
    )
    assert await probes.tree_of(build, Probe(0, onto)) == host.tree(host.first)


async def test_a_given_title_leads_even_if_it_is_the_last_commits_subject(site, host):
    for parent in (host.commit(host.first, {"a": "a"}, "wip"), host.first):
        commit = host.commit(parent, {parent: "b"}, "Add the export")
        await site.verdict((await site.approve(commit, title="Add the export")).id)
        assert host.git("log", "-1", "--format=%s", "main") == "Add the export"
    assert host.git("log", "-1", "--format=%B", "main").count("Add the export") == 1


async def test_a_merge_with_edits_of_its_own_keeps_its_message_and_author(site, host):
    await landed(site, host.change("A"))
    files = {"src/A.txt": "A\n", "adapter": "x"}
    await landed(site, host.commit(host.change("B"), files, "Merge and adapt", "Bea", f"merge {host.main}\n"))
    message = host.git("log", "-1", "--format=%B", "main")
    assert "* Merge and adapt" in message
    assert "Co-authored-by: Bea" in message


@pytest.mark.parametrize("method", ["merge", "squash"])
@pytest.mark.parametrize("end", ["exit 1", "kill -9 $PPID"], ids=["refuses", "dies"])
async def test_a_host_that_moves_main_and_not_the_fence_has_landed_the_change(site, method, end):
    site.configure("repo", merge_method=method)
    await site.elect()
    host = site.host
    await landed(site, host.change("A"))
    host.hook(
        "pre-receive",
        f"""new=$(awk '$3 == "refs/heads/main" {{print $2}}'); [ -z "$new" ] && exit 0
        rm "$0"; cp -rn "$GIT_QUARANTINE_PATH"/* objects/; echo $new >refs/heads/main; {end}""",
    )
    change = await site.verdict((await site.approve(parent := host.change("B"))).id)
    assert (change.merged_as, change.note) == (host.main, "")
    await landed(site, host.commit(parent, {"src/B.txt": None}))
    assert (names(site), site.titles()) == ("A", ["A", "B", "B"])
    await site.check()


@pytest.mark.parametrize("id", [1, 7], ids=["an id on record", "another id"])
async def test_a_copy_that_a_bot_commits_with_the_gates_address_is_no_squash(site, host, id):
    await landed(site, host.change("A"))
    elsewhere = host.change("C", fix := host.change("B"))
    message = f"Add C\n\nTollgate-Change: {id} {elsewhere} key\nTollgate-Build: 90\n"
    body = host.git("cat-file", "commit", host.commit(host.main, {"src/C.txt": "C\n"}, message))
    body = body.replace("ada@example.com", site.config.repo.committer_email)
    await site.current.kill()
    host.set_main(host.git("hash-object", "-tcommit", "-w", "--stdin", stdin=f"{body}\n"))
    await site.elect()
    await landed(site, fix)
    assert names(site) == "ABC"


@pytest.mark.parametrize("whose", ["another gate's", "its own"])
async def test_nor_is_a_bots_copy_a_squash_at_a_restore(site, host, whose):
    await landed(site, host.change("A"))
    backup, elsewhere = await take_backup(site), host.change("C", host.change("B"))
    gate = site.current.leader._identity.owner.gate if whose == "its own" else "another"
    message = f"Add C\n\nTollgate-Change: 7 {elsewhere} key\nTollgate-Gate: {gate}\nTollgate-Build: 90\n"
    body = host.git("cat-file", "commit", host.commit(host.main, {"src/C.txt": "C\n"}, message))
    body = body.replace("ada@example.com", site.config.repo.committer_email)
    await site.current.kill()
    host.set_main(host.git("hash-object", "-tcommit", "-w", "--stdin", stdin=f"{body}\n"))
    leader = (await catch_up_from(site, backup)).leader
    main = await leader.origin.read_main()
    assert elsewhere not in await leader._mirror.ancestry.between([main.history], [])


def drop_the_gates_refs(host):
    for ref in host.git("for-each-ref", "--format=%(refname)", "refs/tollgate/").split():
        host.git("update-ref", "-d", ref)


@pytest.mark.parametrize("whose", ["another gate's", "unnamed", "its own"])
async def test_a_restore_without_refs_does_not_take_a_partial_copy_for_the_work(site, host, whose):
    await landed(site, host.change("A"))
    backup, whole = await take_backup(site), host.change("C", fix := host.change("B"))
    gate = site.current.leader._identity.owner.gate if whose == "its own" else "another"
    named = "" if whose == "unnamed" else f"Tollgate-Gate: {gate}\n"
    message = f"Add C\n\nTollgate-Change: 7 {whole} key\n{named}Tollgate-Build: 90\n"
    body = host.git("cat-file", "commit", host.commit(host.main, {"src/C.txt": "C\n"}, message))
    body = body.replace("ada@example.com", site.config.repo.committer_email)
    await site.current.kill()
    host.set_main(host.git("hash-object", "-tcommit", "-w", "--stdin", stdin=f"{body}\n"))
    drop_the_gates_refs(host)
    await catch_up_from(site, backup)
    if whose == "its own":
        assert "only an altered copy" in (await site.change(7)).note
    else:
        with pytest.raises(Gone):
            await site.change(7)
    await resume(site)
    await landed(site, fix)
    assert names(site) == "ABC"


async def test_but_it_knows_a_stack_of_real_squashes_again(site, host):
    await landed(site, host.change("A"))
    backup = await take_backup(site)
    await landed(site, first := host.commit(host.main, lines(_3="one") | {"src/B.txt": "B"}))
    await landed(site, second := host.commit(first, lines(_3="two") | {"src/C.txt": "C"}))
    await site.current.kill()
    drop_the_gates_refs(host)
    await catch_up_from(site, backup)
    assert "altered" not in (await site.change(3)).note
    await resume(site)
    await landed(site, host.commit(second, {"src/B.txt": None, "src/C.txt": None}))
    assert names(site) == "A"


async def test_it_does_not_merge_the_squashes_of_another_gate_again(site, host, monkeypatch):
    await landed(site, host.change("A"))
    backup, checked, altered = await take_backup(site), [], Lineage.altered
    trailers = f"Tollgate-Change: 7 {host.change('C')} key\nTollgate-Gate: another\nTollgate-Build: 90\n"
    message = f"Add C\n\n{trailers}"
    body = host.git("cat-file", "commit", host.commit(host.main, {"src/C.txt": "C\n"}, message))
    body = body.replace("ada@example.com", site.config.repo.committer_email)
    await site.current.kill()
    host.set_main(host.git("hash-object", "-tcommit", "-w", "--stdin", stdin=f"{body}\n"))
    monkeypatch.setattr(Lineage, "altered", lambda self, found: checked.extend(found) or altered(self, found))
    await catch_up_from(site, backup)
    assert not checked
