"""What users and operators do in the ordinary way is no breach."""

import pytest
from click.testing import CliRunner

from tests.audit.story import Story
from tests.audit.test_checks import drops_part_of_a_parent, revert_outside
from tests.git.rig import Host
from tollgate.audit import checks, evidence
from tollgate.audit.git_checks import DRY_RUN, FOREIGN, RESTORED
from tollgate.audit.origin import Origin
from tollgate.audit.shell import Git
from tollgate.cli.main import main


@pytest.fixture
def story(tmp_path):
    return Story(tmp_path / "origin.git", "squash")


def copy_of(story: Story, commit: str, onto: str, committer: str = "someone") -> str:
    head, _, message = story.git.run("cat-file", "commit", commit).decode().partition("\n\n")
    who = f"{committer} <{committer}@localhost> 1 +0000"
    text = f"{head.splitlines()[0]}\nparent {onto}\nauthor {who}\ncommitter {who}\n\n{message}"
    return story.git.line("hash-object", "-w", "-t", "commit", "--stdin", feed=text.encode())


def test_a_push_after_git_pull_takes_the_squashes_off_the_first_parent_line(story):
    story.merge(parent := story.approve({"readme": "second"}))
    hotfix = story.commit({"readme": "first", "hotfix": "new"}, story.first)
    story.files = story.files | {"hotfix": "new"}
    story.move_main(story.commit(story.files, hotfix, story.main))
    story.merge(story.approve({"readme": "third"}, on=parent))
    assert story.audit().breaches == []


def test_a_child_that_merged_main_between_two_squashes_of_its_stack(story):
    story.merge(a := story.approve({"readme": "second"}))
    b = story.approve({"readme": "third"}, on=a)
    c = story.approve({"readme": "fourth"}, on=b, merging=story.main)
    story.merge(b)
    story.merge(c)
    assert story.audit().breaches == []


def test_a_child_may_undo_its_parent_and_its_own_child_lands_without_that(story):
    story.merge(a := story.approve({"readme": "second"}))
    story.merge(b := story.approve({"readme": "first"}, on=a))
    story.merge(story.approve(on=b))
    assert story.audit().breaches == []


def test_work_that_a_branch_did_and_took_back_is_not_part_of_it(story):
    story.merge(a := story.approve({"readme": "second"}))
    story.merge(b := story.approve({"readme": "first"}, on=a))
    story.files = {"readme": "second"}
    story.move_main(story.commit(story.files, story.main))
    story.land(story.build(c := story.approve({"fix": "new"}, on=b), files=story.files | {"fix": "new"}), c)
    assert story.audit().breaches == []


@pytest.mark.parametrize("later", [["mine"], ["two", "mine"], ["theirs", "mine"]], ids=str)
def test_a_squashed_parents_line_was_kept_or_put_back(story, later):
    drops_part_of_a_parent(story, *(f"one\n{line}\nthree\n" for line in ["mine", *later]))
    assert story.audit().breaches == []


@pytest.mark.parametrize("method", ["merge", "squash"])
def test_a_cherry_pick_of_a_landing(tmp_path, method):
    story = Story(tmp_path, method)
    story.merge(story.approve())
    landing, files = story.main, story.files
    revert_outside(story)
    story.files = files
    story.move_main(copy_of(story, landing, story.main))
    story.merge(story.approve())
    findings = story.audit()
    assert (findings.breaches, findings.unchecked) == ([], {FOREIGN: 1})


def test_a_rewritten_main_keeps_trailers_and_committers(story):
    story.merge(story.approve())
    story.move_main(copy_of(story, story.main, story.first, committer="audit"))
    assert story.audit().breaches == []


def recover_only(story, a):
    """All records are lost, and a new gate learns from the origin that this first change has merged."""
    told = {"id": a, "commit": story.commits[a], "state": "merged", "merged_as": story.main, "build": 1}
    story.events, story.clients, story.ran = [], [], []
    story.record("elected", epoch=2, leader="two")
    story.record("restored", next_change=2, next_build=2)
    story.record("recovered", change=a, ending={"change": told})
    story.record("caught_up")


def test_a_take_over_of_a_gate_that_squashed(story):
    story.merge(a := story.approve({"readme": "second"}))
    recover_only(story, a)
    story.move_main(story.main)
    story.configure("job")
    story.merge(story.approve({"readme": "third"}, on=a))
    assert story.audit().breaches == []


@pytest.mark.parametrize("is_lost_later", [False, True])
def test_a_landing_that_was_forced_off_main_in_lost_records(story, is_lost_later):
    story.merge(a := story.approve())
    recover_only(story, a)
    story.move_main(story.main if is_lost_later else story.first)
    story.main = story.first
    findings = story.audit()
    # Once the record has seen it on main, only a rewind on record excuses its loss.
    assert [breach.check for breach in findings.breaches] == ["overwritten"] * is_lost_later
    assert RESTORED in findings.unchecked


def test_a_dry_run_whose_record_does_not_say_so(story):
    """Retention has trimmed that pause, or a backup's pause outranks it."""
    a = story.approve()
    dry = list(story.events)
    story.merge(a)
    story.end_on_origin(a, "merged", merged_as=story.main)
    story.events, story.ran = dry, []
    seen = evidence.Evidence(story.events, story.git, story.main, story.main)
    assert [breach.check for breach in checks.audit(seen)[1].breaches] == ["unexplained"]
    seen.dry_run = True
    assert checks.audit(seen)[1].breaches == []


def test_a_dry_run_beside_a_live_gate(story):
    a = story.approve()
    dry = list(story.events)
    story.merge(a)
    story.end_on_origin(a, "merged", merged_as=story.main)
    story.events, story.ran = dry, []
    story.record("pause_changed", reason="in any words", kind="dry_run")
    story.record("withdrawn", change=a, note="")
    story.move_main(story.main)
    findings = story.audit()
    assert (findings.breaches, list(findings.unchecked)) == ([], [DRY_RUN])


def test_a_record_that_was_trimmed_just_before_an_edit_of_the_jobs(story):
    cut = len(story.events)
    story.configure("stricter")
    story.build(kind="main")
    story.forget("assembled")
    del story.events[:cut]
    assert story.audit().breaches == []


async def test_retention_overtakes_the_reading(story):
    story.merge(story.approve())
    story.merge(story.approve())
    pages = [story.events[:2], story.events[6:], [], story.events[6:7], story.events[-1:]]

    class Record:
        async def get(self, path, after, limit):
            return {"events": pages.pop(0)}

    seen = await evidence.read_live(Record(), str(story.git.folder), "main", story.git.folder.parent / "copy")
    assert checks.audit(seen)[1].breaches == []


def test_a_change_that_shares_no_history_with_a_new_main_conflicts(story):
    a = story.approve()
    story.files = {"other": "history"}
    story.move_main(story.commit(story.files))
    story.reject(a, story.conflict(a))
    assert story.audit().breaches == []


@pytest.mark.parametrize("place", [".config/git/attributes", "template/info/attributes", "variable"])
def test_the_accounts_git_settings_play_no_part(tmp_path, monkeypatch, story, place):
    a, b = story.approve({"readme": "second"}), story.approve({"readme": "other"})
    story.merge(a)
    story.reject(b, story.conflict(b))
    evidence.write_lines(tmp_path / evidence.EVENTS, story.events)
    evidence.write_lines(tmp_path / evidence.CLIENTS, story.clients)
    story.git.run("bundle", "create", str(tmp_path / evidence.ORIGIN), "--all")
    (tmp_path / place).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / place).write_text("readme merge=union\n")
    (tmp_path / ".gitconfig").write_text(f"[init]\ntemplateDir = {tmp_path}/template\n")
    for name in ("GIT_CONFIG_GLOBAL", "XDG_CONFIG_HOME"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("HOME", str(tmp_path))
    if place == "variable":
        monkeypatch.setenv("GIT_CONFIG_PARAMETERS", "'merge.default=union'")

    result = CliRunner().invoke(main, ["audit", "--run", str(tmp_path)])

    assert result.exit_code == 0, result.output


@pytest.mark.parametrize(
    "folder", [("d" * 199 + "/") * 20 + "e" * 80, "a/.gitattributes"], ids=["long", "named"]
)
def test_attribute_files_in_odd_folders(tmp_path, folder):
    host = Host(tmp_path / "origin.git")
    odd = host.commit(host.first, {f"{folder}/.gitattributes": "* text\n"})
    plain, other = (host.commit(host.first, {name: "* text\n"}) for name in ("a/.gitattributes", "b"))
    assert all(Origin(Git(host.path)).merge_each([(odd, other), (plain, other), (odd, other)]))


@pytest.mark.parametrize("seconds_later", [0, 1])
def test_a_leader_dies_between_an_intent_and_the_end_of_a_pause(story, seconds_later):
    build = story.build(change := story.approve())
    story.record("pause_changed", reason="in any words", kind="too_few_workers")
    step = {"build": build, "tree": story.tree(story.builds[build][1]), "changes": [change]}
    intent = story.record("landing_intended", landing={"id": "1.1", "base": story.main, "steps": [step]})
    story.record("elected", epoch=2, leader="two", at=intent["at"] + seconds_later)
    story.record("landing_cancelled", landing="1.1", why="the leader changed")
    story.record("pause_changed", reason=None, kind=None)
    story.land(build, change)
    assert not story.audit().breaches
