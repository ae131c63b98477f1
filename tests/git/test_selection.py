"""A control's base makes a job that selects by diff run the tests of a change that the tree lacks."""

import pytest

from tests.git.rig import LINES, run_git
from tollgate.git.merge import selection, stand_ins
from tollgate.git.merge.folders import Folders
from tollgate.git.merge.moves import Moves
from tollgate.git.merge.selection import (
    before_recent_landings,
    touched_between,
    write_base,
    write_showing,
    write_widest,
)

FILES = {"a/main.py": "", "a/data/x.json": "", "a.b": "", "b/notes.md": "", "b/deep/lib.py": "1"}


async def selected(leader, host, change, base=None, **options):
    """What the job sees, as git's letters and paths."""
    main = await leader.origin.read_main()
    fork = await leader.merger.fork_of(change, main.history)
    made = await write_base(
        leader.mirror.objects,
        Moves(leader.mirror),
        base or main.commit,
        main.tree,
        change,
        fork,
        10**9,
        **options,
    )
    assert run_git(leader.mirror.git_dir, "rev-parse", f"{made}^") == (base or main.commit)
    return shown(leader, made, main.tree)


def shown(leader, base, tree):
    run_git(leader.mirror.git_dir, "fsck", "--no-dangling", base)
    listing = run_git(leader.mirror.git_dir, "diff", "--name-status", "--no-renames", base, tree)
    return listing.replace("\t", " ").split("\n")


@pytest.mark.parametrize(
    ("edits", "seen"),
    [
        ({"b/deep/lib.py": "2", "a.b": "2"}, ["M a.b", "M b/deep/lib.py"]),
        ({"b/deep/lib.py": None}, ["A b/deep/lib.py"]),
        ({"a/new.py": ""}, ["A a/main.py"]),
        ({"a/data/new.py": ""}, ["A a/data/x.json", "A a/main.py"]),
        ({"b/new/package/x.py": ""}, ["A b/deep/lib.py"]),
        ({"c/x.py": ""}, ["A a/main.py", "A b/deep/lib.py"]),
        ({"b/first.rs": ""}, ["D b/first.rs", "A b/notes.md"]),
        ({"a.b": None, "a.b/now-a-folder.md": ""}, ["A a.b", "A b/notes.md"]),
        ({"b/deep": "now a file"}, ["A README", "A b/deep/lib.py", "A b/notes.md"]),
        ({"rules.md": ""}, ["A README", "A a.b", "A b/notes.md", "D rules.md"]),
        ({"b/new.py": ""}, ["A b/deep/lib.py", "A b/notes.md"]),
        ({}, [""]),
    ],
)
async def test_the_diff_holds_the_paths_of_the_change_or_their_nearest_neighbours(leader, host, edits, seen):
    host.set_main(host.commit(host.first, FILES))
    assert await selected(leader, host, host.commit(host.main, edits)) == seen


TESTS = {
    "tests/__init__.py": "",
    "tests/conftest.py": "1",
    "tests/test_a.py": "1",
    "tests/db/test_b.py": "1",
    "tests/bare/__init__.py": "",
    "tests/bare/test_empty.py": "from django.test import TestCase\n\n# Create your tests here.\n",
    "lib/checks.py": "1",
    "lib/code.py": "1",
}
ALL_TESTS = "tests/bare/test_empty.py tests/db/test_b.py tests/test_a.py"


@pytest.mark.parametrize(
    ("path", "seen"),
    [
        ("tests/test_new.py", ALL_TESTS),
        ("tests/db/test_new.py", "tests/db/test_b.py"),
        ("tests/new/test_new.py", ALL_TESTS),
        ("tests/bare/test_new.py", f"tests/bare/__init__.py {ALL_TESTS}"),
        ("tests/bare/test_empty.py", f"tests/bare/__init__.py {ALL_TESTS}"),
        ("lib/code_test.py", f"lib/checks.py {ALL_TESTS}"),
        ("lib/FirstTest.java", " ".join(sorted(["README", "src/lines.txt", *TESTS]))),
        ("lib/latest.py", "lib/checks.py lib/code.py"),
    ],
)
async def test_every_test_of_the_nearest_folder_that_has_any_stands_in_for_a_new_one(
    leader, host, path, seen
):
    host.set_main(host.commit(host.first, TESTS))
    diff = await selected(leader, host, host.commit(host.main, {path: "new"}))
    assert [each[2:] for each in diff] == seen.split()


async def test_a_large_folder_stands_in_whole(leader, host, monkeypatch):
    monkeypatch.setattr(stand_ins, "MOST_FILES", 3)
    host.set_main(host.commit(host.first, TESTS))
    change = host.commit(host.main, {"tests/test_new.py": "", "tests/db/test_b.py": "2"})
    whole = [f"{'M' if 'db' in path else 'A'} {path}" for path in sorted(TESTS) if "/" in path[4:]]
    assert await selected(leader, host, change) == whole


async def borrowing(leader, change):
    """A base for main's tree that borrows the change's files, and main."""
    main, objects = await leader.origin.read_main(), leader.mirror.objects
    await leader.mirror.require([change])
    borrowed = [await touched_between(objects, main.commit, change)]
    return await write_showing(objects, Moves(leader.mirror), main.commit, main.tree, [], borrowed, 1), main


async def test_near_copies_show_in_a_patch_and_keep_their_lines(leader, host):
    change = host.commit(host.first, {"README": "hello\nand more\n", "src/new.txt": ""})
    git_dir = leader.mirror.git_dir
    made, main = await borrowing(leader, change)
    assert shown(leader, made, main.tree) == ["M README", "A src/lines.txt"]
    assert "+++ b/README" in run_git(git_dir, "diff", made, main.tree)
    assert run_git(git_dir, "show", f"{made}:README") == "hello"


async def test_a_narrow_base_takes_no_stand_in_from_another_package(leader, host):
    host.set_main(host.commit(host.first, FILES))
    change = host.commit(host.main, {"c/x.py": "", "b/deep/own.py": ""})
    assert await selected(leader, host, change, widely=False) == ["A b/deep/lib.py"]


async def test_an_older_base_keeps_what_has_landed_in_the_diff(leader, host):
    change = host.commit(host.first, {"README": "changed\n"})
    host.set_main(host.commit(host.first, {"landed": ""}))
    assert await selected(leader, host, change, host.first) == ["M README", "A landed"]


async def test_an_edit_that_main_has_made_too_is_still_selected(leader, host):
    change = host.commit(host.first, {"src/lines.txt": LINES + "more\n"})
    host.set_main(host.commit(host.first, {"src/lines.txt": LINES + "more\n"}))
    assert await selected(leader, host, change) == ["M src/lines.txt"]


@pytest.mark.parametrize("edits", [{"a/main.py": "2", "a/added.py": "2"}, {"a/new.py": ""}])
async def test_a_file_that_differs_already_keeps_its_status(leader, host, edits):
    base = host.commit(host.first, {"a/main.py": ""})
    host.set_main(host.commit(base, {"a/main.py": "1", "a/added.py": "1"}))
    assert await selected(leader, host, host.commit(host.main, edits), base) == [
        "A a/added.py",
        "M a/main.py",
    ]


async def test_a_large_files_near_copy_is_modified_too(leader, host, monkeypatch):
    monkeypatch.setattr(selection, "MOST_COPIED_BYTES", 2)
    change = host.commit(host.first, {"README": "edited\n"})
    made, main = await borrowing(leader, change)
    assert shown(leader, made, main.tree) == ["M README"]


@pytest.mark.parametrize(
    ("path", "seen"),
    [
        ("app/src/billing/New.java", "app/src/core/A.java app/test.sh"),
        ("app/schema.sql", "app/plugin/p.sql app/test.sh"),
        ("app/src/core/New.java", "app/src/core/A.java"),
    ],
)
async def test_a_borrowed_new_file_brings_a_neighbour_from_its_own_package(leader, host, path, seen):
    files = ("app/test.sh", "app/src/core/A.java", "app/src/core/B.java", "app/plugin/p.sql")
    host.set_main(host.commit(host.first, dict.fromkeys(files, "1")))
    diff = await selected(leader, host, host.commit(host.main, {path: ""}), widely=False)
    assert [each[2:] for each in diff] == seen.split()


async def test_a_change_with_no_history_in_common_selects_nothing(leader, host):
    assert await selected(leader, host, host.commit(None, {"README": "other\n"})) == [""]


async def test_recent_landings_end_at_a_push_from_outside(leader, host):
    host.set_main(pushed := host.change("pushed"))
    main = await leader.land(host.change("A"), host.change("B"))
    assert before_recent_landings(leader.mirror.objects, main.commit) == pushed


async def test_where_a_change_forks_is_known_without_git_once_anything_is_merged(leader, host, monkeypatch):
    main = await leader.land(parent := host.change("parent"))
    child, sibling = host.change("child", parent), host.change("sibling")
    await leader.merged(main.history, child, main.history)
    await leader.mirror.require([sibling])
    monkeypatch.delattr(type(leader.mirror), "git")
    assert [await leader.merger.fork_of(each, main.history) for each in (child, sibling)] == [
        parent,
        host.first,
    ]


async def test_until_the_gate_has_landed_something_anybodys_commits_are_recent(leader, host):
    host.set_main(host.change("two", host.change("one")))
    main = await leader.origin.read_main()
    assert before_recent_landings(leader.mirror.objects, main.commit) == host.first


@pytest.mark.parametrize(
    ("edits", "held", "also"),
    [
        ({"b/deep/lib.py": "2"}, ["M b/deep/lib.py"], ["M b/deep/lib.py"]),
        ({"b/deep/lib.py": None}, ["A b/deep/lib.py"], ["M b/deep/lib.py"]),
        ({"a/new.py": ""}, ["D a/new.py"], ["A a/main.py"]),
        ({"c/new.py": ""}, ["D c/new.py"], ["D c/new.py"]),
        ({"a/plugins/new.py": ""}, ["D a/plugins/new.py"], ["A a/main.py"]),
        ({"rules.txt": ""}, ["D rules.txt"], ["D rules.txt"]),
        ({"a.b": None, "a.b/now-a-folder.md": ""}, ["A a.b"], ["M a.b"]),
    ],
)
async def test_work_that_the_tree_lacks_or_has_undone_still_shows(leader, host, edits, held, also):
    host.set_main(host.commit(host.first, FILES))
    change = host.commit(host.main, edits)
    main, objects = await leader.origin.read_main(), leader.mirror.objects
    await leader.mirror.require([change])
    touched = [await touched_between(objects, main.commit, change)]
    for groups, seen in (((touched, []), held), (([], touched), also)):
        made = await write_showing(objects, Moves(leader.mirror), main.commit, main.tree, *groups, 10**9)
        assert shown(leader, made, main.tree) == seen
    assert run_git(leader.mirror.git_dir, "show", f"{made}:b/deep/lib.py") == "1"


@pytest.mark.parametrize(("was", "now"), [("app/conf", "app/conf/first"), ("app/conf/first", "app/conf")])
@pytest.mark.parametrize("has_landed", [True, False])
async def test_what_has_taken_a_files_place_shows_for_it(leader, host, was, now, has_landed):
    before = host.commit(host.first, {was: "1"})
    work = host.commit(before, {was: "2" if has_landed else None})
    host.set_main(host.commit(host.commit(work if has_landed else before, {was: None}), {now: "other"}))
    main, objects = await leader.origin.read_main(), leader.mirror.objects
    await leader.mirror.require([work])
    touched = await touched_between(objects, before, work)
    groups = ([touched._replace(landed_as=work)], []) if has_landed else ([], [touched])
    made = await write_showing(objects, Moves(leader.mirror), main.commit, main.tree, *groups, 10**9)
    assert shown(leader, made, main.tree) == [f"A {now}"]


async def test_an_edit_of_a_file_that_main_has_moved_shows_under_its_new_name(leader, host):
    change = host.commit(host.first, {"src/lines.txt": LINES + "more\n"})
    host.set_main(
        host.commit(host.first, {"src/lines.txt": None, "src/other.txt": "", "lib/lines.txt": LINES})
    )
    assert await selected(leader, host, change) == ["M lib/lines.txt"]
    objects, main = leader.mirror.objects, await leader.origin.read_main()
    also = [await touched_between(objects, host.first, change)]
    made = await write_showing(objects, Moves(leader.mirror), main.commit, main.tree, [], also, 10**9)
    assert shown(leader, made, main.tree) == ["M lib/lines.txt"]


@pytest.mark.parametrize("name", ["app/test.txt", "moved/test.txt"])
async def test_a_file_that_a_landing_added_shows_as_added_under_todays_name(leader, host, name):
    landing = host.commit(host.first, {"app/test.txt": LINES})
    host.set_main(host.commit(landing, {"app/test.txt": None} | {name: LINES}))
    objects, main = leader.mirror.objects, await leader.origin.read_main()
    landed = [(await touched_between(objects, host.first, landing))._replace(landed_as=landing)]
    made = await write_showing(objects, Moves(leader.mirror), main.commit, main.tree, landed, [], 10**9)
    assert shown(leader, made, main.tree) == [f"A {name}"]


@pytest.mark.parametrize("since", [{}, {"README": "hello\nand more\nand more\n"}])
async def test_a_landing_shows_its_own_edit_as_an_older_base_would(leader, host, since):
    landing = host.commit(host.first, {"README": "hello\nand more\n"})
    host.set_main(host.commit(landing, since))
    objects, main = leader.mirror.objects, await leader.origin.read_main()
    landed = [(await touched_between(objects, host.first, landing))._replace(landed_as=landing)]
    made = await write_showing(objects, Moves(leader.mirror), main.commit, main.tree, landed, [], 10**9)
    assert host.tree(host.first) == objects.tree_of(made)


@pytest.mark.parametrize(
    ("since", "seen"),
    [
        ({"a/new.py": "1"}, ["A a/main.py", "A a/new.py"]),
        ({"a/first.py": "1"}, ["A a/main.py"]),
        ({"a/main.py": None}, ["D a/new.py"]),
        ({"a/main.py": None, "a/other.py": "1"}, ["A a/other.py"]),
        ({"a/main.py": None, "c/main.py": LINES}, ["A c/main.py"]),
    ],
)
async def test_a_borrowed_new_file_has_the_same_neighbour_in_every_tree(leader, host, since, seen):
    fork = host.commit(host.first, {"a/main.py": LINES})
    change = host.commit(fork, {"a/new.py": "1"})
    host.set_main(host.commit(fork, since))
    objects, main = leader.mirror.objects, await leader.origin.read_main()
    await leader.mirror.require([change])
    borrowed = [await touched_between(objects, fork, change)]
    made = await write_showing(objects, Moves(leader.mirror), main.commit, main.tree, [], borrowed, 10**9)
    assert shown(leader, made, main.tree) == seen


async def test_the_widest_base_keeps_what_is_modified_and_takes_no_line_away(leader, host):
    base = host.commit(host.first, {"gone": "", "landed": "old\n"})
    host.set_main(host.commit(base, {"gone": None, "landed": "new\n"}))
    narrow = host.commit(base, {"README": "a made version\n", "missing": ""})
    objects, main = leader.mirror.objects, await leader.origin.read_main()
    await leader.mirror.require([narrow])
    made = await write_widest(objects, base, narrow, main.tree, 10**9)
    assert shown(leader, made, main.tree) == ["M README", "D gone", "M landed", "A src/lines.txt"]
    assert [run_git(leader.mirror.git_dir, "show", f"{made}:{each}") for each in ("README", "landed")] == [
        "",
        "old",
    ]


async def test_a_file_that_the_change_deletes_is_hidden_and_one_that_it_moves_is_not(leader, host):
    change = host.commit(host.first, {"README": None, "src/lines.txt": None, "lib/lines.txt": LINES})
    objects, main = leader.mirror.objects, await leader.origin.read_main()
    await leader.mirror.require([change])
    widest = await write_widest(objects, main.commit, main.commit, main.tree, 10**9)
    made = await selection.write_hiding_deletions(
        objects, Moves(leader.mirror), widest, main.tree, change, main.commit, 10**9
    )
    assert shown(leader, made, main.tree) == ["A src/lines.txt"]


async def test_a_file_that_one_tree_has_lost_is_still_followed_in_another(host, leader):
    source = host.commit(host.main, {"a/old": "the text\n"})
    edited = host.commit(source, {"a/old": "an edit\n"})
    lost, moved = (host.commit(source, {"a/old": None, "b/new": text}) for text in ("other\n", "the text\n"))
    objects, moves = leader.mirror.objects, Moves(leader.mirror)
    assert await leader.mirror.fetch([edited, lost, moved]) == {}
    [edit] = (await touched_between(objects, source, edited)).files.values()

    trees = (Folders(objects, bytes.fromhex(objects.tree_of(commit))) for commit in (lost, moved))
    assert [(await moves.follow(edit, source, tree)).path for tree in trees] == [b"a/old", b"b/new"]


async def test_where_a_landed_change_forked_from_each_earlier_main_is_known_without_git(
    leader, host, monkeypatch
):
    parent = host.change("parent")
    main = await leader.land(host.change("first"), parent, child := host.change("child", parent))
    await leader.merged(main.history, host.change("next"), main.history)
    earlier = run_git(leader.mirror.git_dir, "rev-list", "--first-parent", f"{main.commit}^").split()
    monkeypatch.delattr(type(leader.mirror), "_run")
    assert [await leader.merger.fork_of(child, each) for each in earlier] == [parent, host.first, host.first]
