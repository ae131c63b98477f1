"""Jobs that test only what changed, through outages and a red main, on a running gate."""

import pytest

from tests.cluster.harness import Gate, Project, until

PACKAGES = {"a/test.sh": "true\n", "b/test.sh": "true\n", "b/old": "", "news/first.md": "First\n"}
CHANGED = "git diff --name-only origin/main...HEAD"
SELECTS = "[[jobs]]\nselects_tests = true\n"
# What the build's changes really did, for lints and rules about a diff.
OWN = "git diff --name-only $TOLLGATE_TRUE_BASE HEAD"


@pytest.fixture
def project(tmp_path):
    return Project(tmp_path, PACKAGES)


@pytest.fixture
def gate(tmp_path, project):
    """Its job runs `test.sh` in each changed folder but `news`. Those fail while the file `down` exists."""
    gate = Gate(tmp_path, project)
    gate.job = (
        f"echo $TOLLGATE_BUILD $TOLLGATE_KIND $({CHANGED}) >>{tmp_path}/diffs; {gate.job}; "
        f"for package in $({CHANGED} | cut -d/ -f1 | sort -u | grep -v news); do "
        f"test ! -e {tmp_path}/down && sh $package/test.sh || exit 1; done"
    )
    yield gate
    gate.down()


def edits(project, count):
    return [project.branch(f"edit{number}", {f"a/{number}.sh": "true\n"}) for number in range(count)]


@pytest.mark.parametrize("declared", ["", SELECTS])
def test_a_rename_that_breaks_a_change_ahead_fails_though_that_one_lands_first(
    gate, project, tmp_path, declared
):
    wait = f"until [ -e {tmp_path}/landed ]; do sleep 0.05; done"
    caller = project.branch("caller", {"a/test.sh": f"test -e b/old || {{ {wait}; exit 1; }}\n"})
    project.git("checkout", "--quiet", project.root)
    project.git("mv", "b/old", "b/new")
    rename = project.branch("rename", {"b/test.sh": "true # renamed\n"})
    api = gate.up(settings=f"{declared}[checkout]\nhistory = true")
    gate.hold()
    first, second = api.approve(caller), api.approve(rename)
    gate.chain_builds(2)
    gate.release()
    assert api.endings(first) == ["merged"]
    (tmp_path / "landed").touch()

    failed = api.verdict(second)
    base = project.root if declared else api.change(first)["merged_as"]
    assert (failed["state"], api.get(f"/v1/builds/{failed['build']}")["base"]) == ("failed", base)
    assert "main a/test.sh b/old b/test.sh news/first.md\n" in (tmp_path / "diffs").read_text()
    gate.check_promises()


def test_it_fails_too_if_that_one_had_landed_before_its_first_build(gate, project):
    api = gate.up()
    assert api.endings(api.approve(project.branch("caller", {"a/test.sh": "test -e b/old\n"}))) == ["merged"]
    project.git("checkout", "--quiet", project.root)
    project.git("mv", "b/old", "b/new")
    assert api.endings(api.approve(project.branch("rename", {"b/test.sh": "true # renamed\n"}))) == ["failed"]
    gate.check_promises()


def test_a_check_of_compatibility_with_the_base_still_sees_its_contents(gate, project):
    gate.job += "; git show origin/main:news/first.md | cmp -n 6 - news/first.md"
    api = gate.up()
    bad, good = (
        project.branch(name, {"news/first.md": text})
        for name, text in (("bad", "Other\n"), ("good", "First\nMore\n"))
    )
    assert api.endings(api.approve(bad)) + api.endings(api.approve(good)) == ["failed", "merged"]
    gate.check_promises()


def test_a_broken_lfs_file_fails_under_a_selector_that_checks_its_base_out(gate, project):
    project.git("lfs", "install", "--local")
    project.git("lfs", "track", "*.bin")
    project.branch("large", {"a/data.bin": "good\n"})
    project.git("push", "origin", "large:main")
    gate.job = "git checkout -q origin/main && git checkout -q - && grep good a/data.bin"
    api = gate.up(settings=SELECTS)
    bad = api.approve(project.branch("bad", {"a/data.bin": "bad\n"}, on="large"))
    assert ending_or_pause(api, bad) == "failed"


def test_a_lint_that_fails_an_untouched_file_pauses_with_a_remedy_that_works(gate, project):
    project.branch("unclean", {"a/test.sh": "true # FIXME\n"})
    project.git("push", "origin", "unclean:main")
    gate.job = f"! grep -qs FIXME /dev/null $({CHANGED})"
    api = gate.up()
    good = api.approve(project.branch("good", {"b/more": ""}))
    assert ending_or_pause(api, good) == "queued"
    assert "$TOLLGATE_TRUE_BASE" in api.status()["paused"] and "selects_tests" in api.status()["paused"]
    gate.job = f"! grep -qs FIXME /dev/null $({OWN})"
    assert gate.up().endings(good) == ["merged"]


def test_a_job_that_runs_all_tests_is_only_ever_given_real_commits_of_main(gate, project, tmp_path):
    gate.job = f"git rev-parse origin/main >>{tmp_path}/bases; sh a/test.sh && sh b/test.sh"
    api = gate.up(settings="[[jobs]]\nruns_all_tests = true")
    good, broken = api.approve(edits(project, 1)[0]), api.approve(project.branch("b", {"b/test.sh": "false"}))
    assert api.endings(good, broken) == ["merged", "failed"]
    assert set((tmp_path / "bases").read_text().split()) <= {project.root, api.change(good)["merged_as"]}
    gate.check_promises()


def test_such_a_rename_fails_though_a_push_voids_the_build_that_showed_it(gate, project, tmp_path):
    """The pause holds its verdict back until after the push, but lets the urgent caller land."""
    caller = project.branch("caller", {"a/test.sh": "test -e b/old\n"})
    pushed = project.branch("pushed", {"c/test.sh": "true\n"})
    project.git("checkout", "--quiet", project.root)
    project.git("mv", "b/old", "b/new")
    rename = project.branch("rename", {"b/test.sh": "true # renamed\n"})
    api = gate.up()
    gate.cli("pause")
    gate.hold()
    first, second = api.approve(caller), api.approve(rename)
    gate.chain_builds(2)
    gate.release()
    until(lambda: has_failed_a_chain_build(api))
    gate.cli("promote", first, "--urgent")
    assert api.endings(first) == ["merged"]
    project.git("fetch", "--quiet", "origin", "main")
    project.git("checkout", "--quiet", "FETCH_HEAD")
    project.git("cherry-pick", pushed)
    project.git("push", "origin", "HEAD:main")
    until(lambda: api.status()["main"] == project.git("rev-parse", "HEAD"))
    gate.cli("resume")

    assert api.endings(second) == ["failed"]
    gate.check_promises()


def has_failed_a_chain_build(api):
    events = api.get("/v1/events")["events"]
    chain = {each["build"] for each in events if each["type"] == "planned" and each["kind"] == "chain"}
    return any(each.get("state") == "failed" and each["build"] in chain for each in events)


@pytest.mark.parametrize("declared", ["", SELECTS])
@pytest.mark.parametrize("count", [1, 8])
def test_an_outage_is_a_pause_though_main_alone_passes(gate, project, tmp_path, count, declared):
    api = gate.up(settings=declared)
    (tmp_path / "down").touch()
    changes = list(map(api.approve, edits(project, count)))
    until(lambda: api.status()["main_health"] == "red")
    (tmp_path / "down").unlink()
    assert api.endings(*changes) == ["merged"] * count
    gate.check_promises()


def test_a_red_package_is_a_pause_until_its_fix_is_promoted(gate, project):
    api = gate.up(settings=SELECTS)
    red = project.branch("red", {"a/test.sh": "false\n"})
    project.git("push", "origin", "red:main")
    changes = list(map(api.approve, edits(project, 3)))
    until(lambda: api.status()["main_health"] == "red")
    changes.append(api.approve(project.branch("elsewhere", {"b/old": "new\n"})))
    changes.append(fix := api.approve(project.branch("fix", {"a/test.sh": "true # mended\n"}, on=red)))
    assert until(lambda: api.status()["likely_fix"]) == fix
    gate.cli("promote", fix)
    assert api.endings(*changes) == ["merged"] * 5
    gate.check_promises()


def test_a_broken_new_package_fails_and_a_good_one_lands(gate, project):
    api = gate.up()
    bad, good = (project.branch(name, {f"{name}/test.sh": f"{name}\n"}) for name in ("false", "true"))
    assert api.endings(api.approve(bad), api.approve(good)) == ["failed", "merged"]
    gate.check_promises()


def test_a_red_package_elsewhere_does_not_keep_a_broken_change_from_failing(gate, project):
    project.branch("red", {"a/test.sh": "false\n"})
    project.git("push", "origin", "red:main")
    bad = project.branch("bad", {"b/test.sh": "false\n"})
    api = gate.up(settings=SELECTS)
    assert api.endings(api.approve(bad), api.approve(project.branch("good", {"b/more": ""}))) == [
        "failed",
        "merged",
    ]
    gate.check_promises()


def test_a_broken_new_package_waits_while_another_is_red(gate, project):
    """Nothing tells that from an outage of a service which only those two need."""
    project.branch("red", {"a/test.sh": "false\n"})
    project.git("push", "origin", "red:main")
    api = gate.up(settings=SELECTS)
    new = api.approve(project.branch("new", {"new/test.sh": "false\n"}))
    assert f"change {new} selects, or all of them" in until(
        lambda: api.status()["main_health"] == "red" and api.status()["paused"]
    )
    good = api.approve(project.branch("good", {"b/more": ""}))
    gate.cli("withdraw", new)
    assert api.endings(new, good) == ["withdrawn", "merged"]
    gate.check_promises()


def ending_or_pause(api, change):
    until(lambda: api.status()["main_health"] == "red" or api.change(change)["state"] != "queued")
    return api.change(change)["state"]


LIKE_AN_OUTAGE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an outage looks the same")


@pytest.mark.parametrize(
    "cause",
    [
        pytest.param("a red package", marks=LIKE_AN_OUTAGE),
        *("a lint of changed files", "a demand that no file meets", "a ban on edits"),
    ],
)
def test_a_change_whose_control_shows_files_that_break_a_rule_fails_with_no_pause(gate, project, cause):
    files = {"new/test.sh": "false\n"}
    if cause == "a red package":
        project.branch("red", {"a/test.sh": "false\n"})
        project.git("push", "origin", "red:main")
    elif cause == "a lint of changed files":
        project.branch("unclean", {"a/test.sh": "true # FIXME\n"})
        project.git("push", "origin", "unclean:main")
        gate.job += f"; ! grep -qs FIXME /dev/null $({OWN})"
    elif cause == "a demand that no file meets":
        gate.job += f'; test -z "$({OWN})" || {OWN} | grep -q ^notes/'
    else:
        gate.job += f"; ! {OWN} --diff-filter=M | grep -q ^news/"
        files = {"news/first.md": "Edited\n"}
    api = gate.up(settings=SELECTS)
    assert ending_or_pause(api, api.approve(project.branch("new", files))) == "failed"
    gate.check_promises()


@pytest.mark.parametrize("history", ["false", "true"])
def test_the_true_base_is_a_commit_of_main_that_the_checkout_has(gate, project, tmp_path, history):
    """The second change fails, and so gets controls on bases that the gate has made."""
    facts = "$TOLLGATE_TRUE_BASE $TOLLGATE_BASE $(git diff --name-only $TOLLGATE_TRUE_BASE...HEAD 2>&1)"
    gate.job = f"echo $TOLLGATE_KIND {facts} $(git fsck 2>&1 >/dev/null) >>{tmp_path}/bases; {gate.job}"
    api = gate.up(settings=f"{SELECTS}[checkout]\nhistory = {history}")
    main = api.verdict(api.approve(edits(project, 1)[0]))["merged_as"]
    assert api.endings(api.approve(project.branch("bad", {"b/test.sh": "false\n"}))) == ["failed"]
    builds = [line.split() for line in (tmp_path / "bases").read_text().splitlines()]
    assert {true_base for _, true_base, *_ in builds} == {project.root, main}
    made = [(kind, true_base, diff) for kind, true_base, base, *diff in builds if base != true_base]
    assert made and all(each == ("main", main, []) for each in made)
    assert ["chain", main, main, "b/test.sh"] in builds


def test_an_outage_of_a_linter_that_always_starts_fails_nobody(gate, project, tmp_path):
    """A control's true diff is empty, so the manual has the job start its tool even then."""
    gate.job += f"; test ! -e {tmp_path}/linter-down && ! grep -qs FIXME /dev/null $({OWN})"
    api = gate.up()
    assert api.endings(api.approve(project.branch("warm", {"b/warm": ""}))) == ["merged"]
    (tmp_path / "linter-down").touch()
    assert ending_or_pause(api, good := api.approve(edits(project, 1)[0])) == "queued"
    (tmp_path / "linter-down").unlink()
    assert api.endings(good) == ["merged"]


def test_a_red_mains_fix_lands_though_it_failed_behind_a_change_that_broke_a_rule(gate, project):
    project.branch("red", {"a/test.sh": "false\n"})
    project.git("push", "origin", "red:main")
    gate.job += f"; ! {OWN} | grep -q ^b/ || {OWN} | grep -q ^news/"
    api = gate.up(settings=SELECTS)
    gate.cli("pause")
    gate.hold()
    lacking = api.approve(project.branch("lacking", {"b/old": "new\n"}))
    fix = api.approve(project.branch("fix", {"a/test.sh": "true # mended\n"}, on="red"))
    gate.chain_builds(2)
    gate.release()
    until(lambda: any(each["state"] == "failed" for each in api.get(f"/v1/changes/{fix}/story")["builds"]))
    gate.cli("withdraw", lacking)
    gate.cli("resume")
    assert ending_or_pause(api, fix) == "merged"
    gate.check_promises()


@pytest.mark.parametrize("declared", ["", SELECTS])
def test_a_change_that_undoes_a_queued_fix_of_main_fails(gate, project, declared):
    """Its tree is main's again, and only the fix's build shows that main fails."""
    project.branch("red", {"a/test.sh": "false\n"})
    project.git("push", "origin", "red:main")
    fix = project.branch("fix", {"a/test.sh": "true # mended\n"}, on="red")
    undo = project.branch("undo", {"a/test.sh": "false\n"}, on=fix)
    api = gate.up(settings=declared)
    gate.hold()
    changes = api.approve(fix), api.approve(undo)
    gate.chain_builds(2)
    gate.release()
    assert api.endings(*changes) == ["merged", "failed"]


def test_a_good_edit_of_a_file_that_main_has_moved_lands_though_another_package_is_red(gate, project):
    filled = project.branch("filled", {"b/old": (lines := "".join(f"{n}\n" for n in range(20)))})
    project.git("mv", "b/old", "b/moved")
    project.branch("red", {"a/test.sh": "false\n"}, on=filled)
    project.git("push", "origin", "red:main")
    api = gate.up(settings=SELECTS)
    good = api.approve(project.branch("good", {"b/old": f"{lines}more\n"}, on=filled))
    assert ending_or_pause(api, good) == "merged"


OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md")


@pytest.mark.parametrize("diff", [OWN, CHANGED], ids=["true base", "origin/main"])
def test_changes_without_the_news_file_that_the_job_demands_fail(gate, project, diff):
    gate.job += f"; ! {diff} | grep -q ^a/ || {diff} | grep -q ^news/"
    api = gate.up()
    assert api.endings(api.approve(project.branch("good", {"news/good.md": "", "b/good": ""}))) == ["merged"]
    alone, *together = edits(project, 3)

    number = api.approve(alone)
    assert api.endings(number) == ["failed"]
    assert "same tests" not in gate.cli("show", number).stdout
    gate.hold()
    changes = list(map(api.approve, together))
    gate.release()
    assert api.endings(*changes) == ["failed", "failed"]
    gate.check_promises()


@pytest.mark.parametrize("declared", [pytest.param("", marks=OPEN), "[[jobs]]\nruns_all_tests = true"])
def test_a_lint_of_the_diff_does_not_turn_a_green_main_red(gate, project, declared):
    project.branch("unclean", {"b/old": "FIXME\n"})
    project.git("push", "origin", "unclean:main")
    gate.job = f"! grep -qs FIXME /dev/null $({CHANGED})"
    api = gate.up(settings=declared)
    assert ending_or_pause(api, api.approve(edits(project, 1)[0])) == "merged"


@pytest.mark.parametrize(
    ("reads", "declared", "bases"),
    [
        (CHANGED, "", ["made", "true"]),
        ("git clone -q . .git/copy && git -C .git/copy show --stat", "", ["made", "true"]),
        (CHANGED, "[[jobs]]\nsees_every_file = true", ["made"]),
        (f"{OWN}; git status; git describe --always --dirty; git log --oneline", "", ["made"]),
    ],
    ids=["its diff", "a copy", "declared", "all else"],
)
def test_a_job_runs_again_only_if_it_has_read_the_made_base(gate, project, tmp_path, reads, declared, bases):
    base = '$(test "$TOLLGATE_BASE" = "$TOLLGATE_TRUE_BASE" && echo true || echo made)'
    gate.job = f"mkdir litter; {reads}; echo $TOLLGATE_BUILD $TOLLGATE_RUN {base} >>{tmp_path}/runs"
    api = gate.up(settings=declared)
    merged = api.verdict(api.approve(edits(project, 1)[0]))
    lines = map(str.split, (tmp_path / "runs").read_text().splitlines())
    runs = {run: base for build, run, base in lines if int(build) == merged["build"]}
    assert (merged["state"], [*runs.values()]) == ("merged", bases)
    gate.check_promises()


def test_a_control_runs_once_so_that_it_ends_with_its_tests(gate, project, tmp_path):
    """The change ahead waits for a control, which thus has a true diff."""
    note = (
        f"git diff --name-only $TOLLGATE_TRUE_BASE HEAD | grep -q . && echo $TOLLGATE_RUN >>{tmp_path}/runs"
    )
    waits = f"{CHANGED}; test ! -e b/bad || exit 1; until [ -s {tmp_path}/runs ]; do sleep 0.05; done"
    gate.job = f"if [ $TOLLGATE_KIND = main ]; then {note}; {CHANGED}; elif [ -e a/ahead ]; then {waits}; fi"
    api = gate.up()
    ahead = api.approve(project.branch("ahead", {"a/ahead": ""}))
    assert api.endings(ahead, api.approve(project.branch("bad", {"b/bad": ""}))) == ["merged", "failed"]
    assert "-true-base" not in (tmp_path / "runs").read_text()
    gate.check_promises()


@pytest.mark.parametrize("ending", ["failed", "withdrawn"])
def test_the_files_of_such_a_change_fail_no_other_that_needs_no_news(gate, project, ending):
    gate.job += f"; ! {OWN} | grep -q ^a/ || {OWN} | grep -q ^news/"
    api = gate.up()
    assert api.endings(api.approve(project.branch("good", {"news/good.md": "", "a/good": ""}))) == ["merged"]
    first, last = (project.branch(name, {"a/test.sh": f"true # {name}\n"}) for name in ("first", "last"))
    gate.cli("pause")
    gate.hold()
    changes = list(map(api.approve, (first, project.branch("other", {"b/old": "new\n"}))))
    gate.chain_builds(2)
    gate.release()
    until(lambda: has_failed_a_chain_build(api))
    if ending == "withdrawn":
        gate.cli("withdraw", changes[0])
    gate.cli("resume")
    assert api.endings(*changes, api.approve(last)) == [ending, "merged", "failed"]
    gate.check_promises()


def state_of_a_release_behind_a_broken_change(gate, project, judged):
    """It deletes the last news file. No diff of its tree that shows the other's files can meet the rule."""
    gate.job += f"; ! {judged} | grep -q ^a/ || {judged} --diff-filter=d | grep -q ^news/"
    api = gate.up()
    lacking = project.branch("lacking", {"a/test.sh": "true # edited\n"})
    project.git("checkout", "--quiet", project.root)
    project.git("rm", "--quiet", "news/first.md")
    release = project.branch("release", {"b/old": "First\n"})
    gate.cli("pause")
    gate.hold()
    first, second = api.approve(lacking), api.approve(release)
    gate.chain_builds(2)
    gate.release()
    until(lambda: any(each["state"] == "failed" for each in api.get(f"/v1/changes/{second}/story")["builds"]))
    gate.cli("resume")
    assert api.endings(first) == ["failed"]
    until(lambda: api.status()["main_health"] == "red" or api.change(second)["state"] != "queued")
    return api.change(second)["state"]


def test_such_a_release_lands_if_the_rule_goes_by_the_true_base(gate, project):
    assert state_of_a_release_behind_a_broken_change(gate, project, OWN) == "merged"


def test_a_change_that_does_not_merge_leaves_no_files_in_later_diffs(gate, project, tmp_path):
    project.branch("red", {"a/test.sh": "false\n"})
    project.git("push", "origin", "red:main")
    api = gate.up(settings=SELECTS)
    gate.hold()
    changes = (
        project.branch("mends", {"a/test.sh": "true # mended\n"}),
        project.branch("good", {"b/old": "new\n"}),
    )
    changes = list(map(api.approve, changes))
    gate.release()
    assert api.endings(*changes) == ["failed", "merged"]
    assert "a/test.sh" not in (tmp_path / "diffs").read_text()


@pytest.mark.parametrize(
    "switch",
    ['test -n "$TURBO_FORCE"', "test -e .git/tollgate-run-all-tests"],
    ids=["a known tool", "the job's own switch"],
)
def test_a_cached_pass_of_main_does_not_hide_an_outage(gate, project, tmp_path, switch):
    """The tool replays a tree's pass, unless it finds its switch."""
    cached = f"{tmp_path}/passed-$TOLLGATE_TREE"
    replay = f"! {switch} && test -e {cached} && exit 0"
    gate.job = f"{replay}; test ! -e {tmp_path}/down && touch {cached}"
    api = gate.up()
    assert api.endings(api.approve(project.branch("warm"))) == ["merged"]
    (tmp_path / "down").touch()
    good = api.approve(project.branch("good"))
    until(lambda: api.status()["main_health"] == "red" or api.change(good)["state"] != "queued")
    assert api.change(good)["state"] == "queued"


@pytest.mark.parametrize("path", ["b/old", "b/recent"])
def test_an_outage_fails_no_change_under_a_job_that_selects_only_modified_files(
    gate, project, tmp_path, path
):
    gate.job = f"! {CHANGED} --diff-filter=M | grep -q ^b/ || test ! -e {tmp_path}/down"
    api = gate.up()
    warm = project.branch("warm", {"b/recent": ""})
    assert api.endings(api.approve(warm)) == ["merged"]
    (tmp_path / "down").touch()
    good = api.approve(project.branch("good", {path: "new\n"}, on=warm))
    until(lambda: api.status()["main_health"] == "red" or api.change(good)["state"] != "queued")
    assert api.change(good)["state"] == "queued"


@pytest.mark.parametrize("runs_all_on_main", [True, pytest.param(False, marks=OPEN)])
@pytest.mark.parametrize("selects", ["--diff-filter=AD", "--ignore-all-space"])
def test_nor_under_one_that_selects_by_what_was_done_to_a_file(
    gate, project, tmp_path, selects, runs_all_on_main
):
    is_selected = f"git diff {selects} origin/main...HEAD -- b | grep -q ^@@"
    is_selected += ' || test "$TOLLGATE_KIND" = main' * runs_all_on_main
    gate.job = f"! {{ {is_selected}; }} || test ! -e {tmp_path}/down"
    project.branch("filled", {"b/old": "old\n"})
    project.git("push", "origin", "filled:main")
    api = gate.up()
    assert api.endings(api.approve(project.branch("warm", {"a/warm": ""}))) == ["merged"]
    (tmp_path / "down").touch()
    project.git("checkout", "--quiet", "filled")
    project.git("rm", "--quiet", "b/old")
    files = {"a/more": ""} if "AD" in selects else {"b/old": "new\n"}
    good = api.approve(project.branch("good", files, on="filled"))
    until(lambda: api.status()["main_health"] == "red" or api.change(good)["state"] != "queued")
    assert api.change(good)["state"] == "queued"


@pytest.mark.parametrize(
    ("main", "base"), [("green", "origin/main"), ("red elsewhere", "$TOLLGATE_TRUE_BASE")]
)
def test_a_broken_change_fails_under_a_job_that_lets_no_line_go(gate, project, main, base):
    gate.job += f"; ! git diff -w {base}...HEAD -- b | grep -q '^-[^-]'"
    if main != "green":
        project.branch("red", {"a/test.sh": "false\n"})
        project.git("push", "origin", "red:main")
    api = gate.up(settings="" if main == "green" else SELECTS)
    assert api.endings(api.approve(project.branch("warm", {"b/warm": ""}))) == ["merged"]
    bad = api.approve(project.branch("bad", {"b/test.sh": "true\nfalse\n"}))
    until(lambda: api.status()["main_health"] == "red" or api.change(bad)["state"] != "queued")
    assert api.change(bad)["state"] == "failed"
