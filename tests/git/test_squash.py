import subprocess

import pytest
from msgspec.structs import replace

from tests.git.rig import LINES, approval
from tollgate.base.errors import Conflict

PARENT = LINES.replace("line 3", "parent")


@pytest.fixture
async def leader(leaders):
    return await leaders.next(merge_method="squash")


@pytest.mark.parametrize("text", [LINES.replace("line 3", "child"), LINES], ids=["edits", "undoes"])
@pytest.mark.parametrize("meanwhile", ["nothing", "failover", "outside push"])
async def test_a_child_merges_after_its_parent_was_squashed(host, leaders, leader, text, meanwhile):
    parent = host.commit(host.first, {"src/lines.txt": PARENT})
    child = host.commit(parent, {"src/lines.txt": text, "child": "x"})
    await leader.land(parent)
    await leader.land(host.change("between"))
    if meanwhile == "outside push":
        host.set_main(host.change("outside", host.main))
    if meanwhile != "nothing":
        leader = await leaders.next(merge_method="squash")

    assert await leader.mirror.covers(await leader.origin.read_main(), child) == (child,)
    await leader.land(child)
    assert host.git("show", "main:src/lines.txt") == text.strip()
    assert host.git("rev-list", "--merges", "main") == ""


async def test_a_squashed_commit_is_in_main_even_once_its_branch_is_gone(host, leaders, leader):
    commit = host.change("a")
    await leader.land(commit)
    host.set_main(host.change("outside", host.main))
    await leader.land(host.change("b"))
    host.forget_branches()

    new = await leaders.next(merge_method="squash")
    main = await new.origin.read_main()
    assert main == await leader.origin.read_main()
    assert isinstance((await new.mirror.inspect([commit], main))[0], Conflict)


async def test_a_change_that_a_rewind_took_off_main_can_land_again(host, leader):
    kept, dropped = host.change("kept"), host.change("dropped")
    before = await leader.land(kept)
    await leader.land(dropped)
    host.set_main(before.commit)
    main = await leader.origin.read_main()
    assert [await leader.mirror.covers(main, commit) for commit in (kept, dropped)] == [(), (dropped,)]
    await leader.land(dropped)
    assert host.git("show", "main:src/dropped.txt") == "dropped"

    host.set_main(host.first)
    assert (await leader.origin.read_main()).history == host.first


async def test_a_squash_keeps_its_authors_and_their_words(host, leader):
    first = host.commit(host.first, {"a": "a"}, "Start\n\nBecause.", author="Bo")
    await leader.land(host.commit(first, {"b": "b"}, "Finish", author="Cy"))
    assert host.git("log", "-1", "--format=%an <%ae> by %cn", "main") == "Bo <bo@example.com> by Tollgate"
    assert (
        host.git("log", "-1", "--format=%(trailers:key=Co-authored-by)")
        == "Co-authored-by: Cy <cy@example.com>"
    )
    assert "* Start\n\nBecause.\n\n* Finish" in host.git("log", "-1", "--format=%B")


ADA = b"Ada <ada@example.com> 1000000000 +0000"
SIGNED = b"Signed-off-by: Ada <ada@example.com>\nCo-authored-by: Bo <bo@example.com>\nChange-Id: I1234\n"


def raw_git(host, *arguments: str, stdin: bytes = b"") -> bytes:
    return subprocess.run(
        ["git", "-C", host.path, *arguments], input=stdin, capture_output=True, check=True
    ).stdout


def authored(host, parent: str, message: bytes, author: bytes = ADA, headers: bytes = b"") -> str:
    """Written byte for byte, as `git commit` would tidy much of this."""
    tree = host.tree(host.commit(parent, {f"file-{parent}": "text"}))
    links = f"tree {tree}\nparent {parent}\n".encode()
    body = b"%sauthor %s\ncommitter %s\n%s\n%s" % (links, author, ADA, headers, message)
    commit = raw_git(host, "hash-object", "-tcommit", "-w", "--stdin", stdin=body).decode().strip()
    host.git("update-ref", f"refs/heads/raw-{commit}", commit)
    return commit


def shown(host, commit: str, format: str) -> bytes:
    return raw_git(host, "log", "-1", "--date=raw", f"--format=format:{format}", commit)


async def squash(leader, commit: str, title: str | None = None) -> None:
    main = await leader.origin.read_main()
    [found] = await leader.mirror.inspect([commit], main)
    steps = await leader.steps(main, approval(commit, title or found.survey.title))
    _, landed = await leader.origin.land(leader.mark, commit, main.commit, steps)
    assert [each.changes[0].commit for each in await leader.origin.landed_since(main.commit, landed)] == [
        commit
    ]


FORMS = {
    "trailers": (b"Fix it\n\nBecause.\n\n" + SIGNED,),
    "no newline at the end": (b"Fix it\n\n" + SIGNED.strip(),),
    "a folded trailer": (b"Fix it\n\nReported-by: Someone\n  with a long name\nBug : 12\n",),
    "prose among trailers": (b"Fix it\n\n" + SIGNED + b"[ada: rebased]\n(cherry picked from commit abc)\n",),
    "comments below trailers": (b"Fix it\n\n" + SIGNED + b"\n# A comment\n",),
    "scissors": (b"Fix it\n\n" + SIGNED + b"# %s >8 %s\nnotes\n" % (b"-" * 24, b"-" * 24),),
    "a divider": (b"Fix it\n\nAbove\n---\nBelow\n\n" + SIGNED,),
    "a subject like a trailer": (b"tollgate-cli: fix it\n",),
    "a long subject of two lines": (b"Fix   it\t" + b"well " * 60 + b"\nand soon\n\n" + SIGNED,),
    "a long body": (b"Fix it\n\n" + b"A line\x0cof text\n" * 10_000 + b"\n" + SIGNED,),
    "carriage returns": ((b"Fix it\n\nBecause.\n\n" + SIGNED).replace(b"\n", b"\r\n"),),
    "latin-1": (b"Caf\xe9\n\nAcked-by: Zo\xeb <z@x>\n", b"Ren\xe9 <r@x> 1 +0100", b"encoding ISO-8859-1\n"),
    "shift-jis": ("修正\n".encode("sjis"), "太郎 <t@x> 1 +0900".encode("sjis"), b"encoding SHIFT_JIS\n"),
    "an unknown encoding": (b"Caf\xe9\n", b"Ren\xe9 <r@x> 1 +0100", b"encoding none-such\n"),
    "no encoding": (b"Caf\xe9\n", b"Ren\xe9 <r@x> 1 +0100"),
    "no name or address": (b"Fix it\n", b" <> 0 -0000"),
    "punctuation and a far date": (b"Fix it\n", b'"Ada, Jr." <.ada.> 99999999999 +2359'),
    "an odd zone": (b"Fix it\n", b"Ada <a@x> 1000000000 -0075"),
}


async def test_a_squash_shows_what_its_original_showed(host, leader):
    for name, form in FORMS.items():
        await squash(leader, commit := authored(host, host.main, *form))
        for format in ("%an", "%ae", "%ad", "%s"):
            assert shown(host, "main", format) == shown(host, commit, format), name
        before, after = (shown(host, each, "%(trailers:only)").splitlines() for each in (commit, "main"))
        assert after[: len(before)] == before, name
        assert all(line.startswith(b"Tollgate-") for line in after[len(before) :]), name
        assert after[-1].startswith(b"Tollgate-Build"), name
        kept = set(shown(host, "main", "%B").replace(b"> #", b"#").splitlines())
        assert kept.issuperset(shown(host, commit, "%B").splitlines()), name
    host.git("fsck", "--strict")


@pytest.mark.parametrize("date", [b"1700000000000 +0000", b"5 +2400", b"5 -2360", b"5 +9999"])
async def test_a_squash_does_not_keep_a_date_that_gitea_cannot_show(host, leader, date):
    await squash(leader, authored(host, host.main, b"Fix it\n", b"Ada <a@x> " + date))
    assert shown(host, "main", "%an") == b"Ada"
    assert abs(int(shown(host, "main", "%at")) - int(shown(host, "main", "%ct"))) < 60


async def test_a_squash_of_several_commits_shows_each_of_their_trailers_once(host, leader):
    first = authored(host, host.first, b"Start\n\n" + SIGNED + b"[a remark]\n")
    second = authored(host, first, b"", b"Bo <bo@example.com> 5 +0000")
    message = b"Caf\xe9\n\nSigned-off-by: Ada <ada@example.com>\nFixes: #1\n  and #2\n"
    await squash(leader, authored(host, second, message, b"Ren\xe9 <r@x> 1 +0100", b"encoding latin1\n"))
    assert shown(host, "main", "%an %ad: %s").decode() == "Ada 1000000000 +0000: Start"
    assert "* Café" in shown(host, "main", "%b").decode()
    theirs = shown(host, "main", "%(trailers)").partition(b"Tollgate-")[0]
    assert theirs == SIGNED + "Fixes: #1\n  and #2\nCo-authored-by: René <r@x>\n".encode()
    assert b"[a remark]" in shown(host, "main", "%b")


@pytest.mark.parametrize(
    ("title", "text"), [("Fix it (#7)", b"Fix it (#7)\n\nWhy.\n\n"), ("Mend", b"Mend\n\nFix it\n\nWhy.\n\n")]
)
async def test_an_approvers_title_leads_and_loses_nothing(host, leader, title, text):
    await squash(leader, authored(host, host.first, b"Fix it\n\nWhy.\n\n" + SIGNED), title)
    assert shown(host, "main", "%B").startswith(text + SIGNED + b"Tollgate-")


async def test_a_picked_landing_keeps_its_trailers_and_passes_for_no_landing(host, leader):
    message = b"Fix it\n\nAcked-by: Bo\nTollgate-Change: 9 %s key\nTollgate-Build: 9\n" % (b"a" * 40)
    await squash(leader, authored(host, host.first, message))
    keys = shown(host, "main", "%(trailers:keyonly)").decode().split()
    assert keys[:3] == ["Acked-by", "Original-Tollgate-Change", "Original-Tollgate-Build"]


async def test_a_merge_of_main_lends_a_squash_neither_its_subject_nor_its_author(host, leader):
    own = authored(host, host.first, b"Fix it\n\n" + SIGNED, b"Bo <bo@example.com> 5 +0000")
    main = (await leader.land(host.change("other"))).commit
    merge = host.git("commit-tree", "-mMerge main", "-p", own, "-p", main, host.git("merge-tree", own, main))
    host.git("update-ref", "refs/heads/updated", merge)
    await squash(leader, merge)
    assert shown(host, "main", "%an: %B").startswith(b"Bo: Fix it\n\n" + SIGNED + b"Tollgate-")


@pytest.mark.parametrize("last", ["fixup! Retry uploads", "squash! fixup! Retry uploads", "Fix a typo"])
async def test_a_squash_with_no_title_is_named_after_its_first_commit(host, leader, last):
    first = host.commit(host.first, {"a": "1"}, "Retry uploads")
    commit = host.commit(first, {"a": "2"}, last)
    main = await leader.origin.read_main()
    [found] = await leader.mirror.inspect([commit], main)
    assert found.survey.title == last.rpartition("! ")[2]
    await leader.origin.land(
        leader.mark, "landing", main.commit, await leader.steps(main, approval(commit, found.survey.title))
    )
    assert host.git("log", "-1", "--format=%s", "main") == "Retry uploads"


@pytest.mark.parametrize("method", ["squash", "merge"])
async def test_a_deleted_history_is_made_again_under_either_method(host, leaders, leader, method):
    await leader.land(parent := host.change("a"))
    host.delete_refs("refs/tollgate/")
    new = await leaders.standby(merge_method=method)
    await new.origin.move_fence(replace(new.mark, next_change=9))
    await new.land(host.commit(parent, {"src/a.txt": None}))
    assert host.tree("main") == host.tree(host.first)


@pytest.mark.parametrize("how", ["a cherry-pick", "a rewrite"])
async def test_a_copied_trailer_makes_nothing_count_as_merged(host, leaders, leader, how):
    await leader.land(host.change("a"))
    elsewhere = host.change("c", host.change("b"))
    message = f"Add c\n\nTollgate-Change: 2 {elsewhere} key\nTollgate-Build: 2\n"
    copy = host.commit(host.main if how == "a cherry-pick" else host.first, {"src/c.txt": "c\n"}, message)
    if how == "a rewrite":
        body = host.git("cat-file", "commit", copy).replace(
            "ada@example.com", leader.mirror.repo.committer_email
        )
        copy = host.git("hash-object", "-tcommit", "-w", "--stdin", stdin=f"{body}\n")
    host.set_main(copy)
    new = await leaders.standby(merge_method="squash")
    await new.origin.move_fence(replace(new.mark, next_change=9))
    assert len(await new.mirror.covers(await new.origin.read_main(), elsewhere)) == 2
