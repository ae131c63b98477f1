"""What the leader gives each build, on real git, and what becomes of an admin's orders."""

import time
from functools import reduce

import msgspec
import pytest

from tests.coordinator.backups import catch_up_from, take_backup
from tests.coordinator.rig import until
from tests.coordinator.test_webhooks import hook  # noqa: F401
from tollgate.api.quarantine import QuarantineRequest
from tollgate.api.schemas import Notice
from tollgate.base.errors import Conflict
from tollgate.coordinator.merging import quarantined
from tollgate.coordinator.webhooks import slack
from tollgate.core.policy import Idle
from tollgate.core.quarantine.model import Withheld
from tollgate.core.quarantine.own_files import OwnFiles
from tollgate.git.mirror.surveyor import MOST_PATHS
from tollgate.policy.registry import POLICIES
from tollgate.runtime.tokens import Caller

ADMIN = Caller("ada", "admin")
LINES = "".join(f"line {number}\n" for number in range(30))
PYTEST, GO, GRADLE, BAZEL, OTHER = TESTS = (
    "tests/test_a.py::test_b[1]",
    "TestSum",
    "SumCheck > adds",
    "//net/dial:dial_test",
    "Login works",
)
MAIN = {
    "api/tests/test_a.py": f"def test_b(): pass\n{LINES}",
    "sum/all_test.go": f"func TestSum(\n{LINES}",
    "java/Checks.kt": "class SumCheck",
    "net/dial/main.cc": "int main",
    "web/a.spec.js": "describe('login', it('works'))",
}


async def add(site, test, **more):
    request = QuarantineRequest(test=test, reason="flaky", **more)
    return await site.ask(lambda service: service.add(request, ADMIN))


async def listed(site):
    return [each.test for each in (await site.ask(lambda service: service.show())).tests]


def push(site, files):
    site.host.git("update-ref", "refs/heads/main", commit := site.host.commit(site.host.main, files))
    return commit


@pytest.fixture
async def start(site):
    """The commit of main that changes fork from. No build ends."""
    commit, site.farm.held = push(site, MAIN), True
    await site.elect()
    for test in TESTS:
        await add(site, test)
    return commit


async def withheld(site, commit):
    """From the first chain build of that commit's change."""
    change, state = await site.approve(commit), site.current.leader.engine.state
    own = state.changes[change.id].builds
    await until(lambda: own and own[0] in site.farm.quarantined)
    tests = set(TESTS) - set(site.farm.quarantined[own[0]])
    assert {each.test for each in state.builds[own[0]].withheld} == tests
    return tests


@pytest.mark.parametrize(
    ("edit", "tests"),
    [
        ({"api/tests/test_ab.py": "def test_bc(): pass", "net/dialler/a": "Sum"}, []),
        ({"api/tests/test_a.py": "pass"}, [PYTEST]),
        ({"CHANGES.md": "TestSum, SumCheck and login"}, [OTHER]),
        ({"sum/all_test.go": "It no longer spells the name."}, [GO]),
        ({"new/a_test.go": "func TestSum("}, [GO]),
        ({"java/Checks.kt": None}, [GRADLE]),
        ({"net/dial/more/data": ""}, [BAZEL]),
        ({"web/a.spec.js": "", "api/tests/test_a.py": None}, [OTHER, PYTEST]),
    ],
)
async def test_no_build_that_holds_an_edit_of_a_tests_file_excuses_it(site, start, edit, tests):
    assert await withheld(site, site.host.commit(start, edit)) == set(tests)
    assert await withheld(site, site.host.change("behind", start)) == set(tests)


async def test_an_edit_is_found_in_a_change_whose_paths_are_only_a_sample(site, start):
    files = {f"api/tests/a{number}.py": "" for number in range(2 * MOST_PATHS)}
    assert await withheld(site, site.host.commit(start, files | {"api/tests/test_a.py": ""})) == {PYTEST}


async def test_an_edit_that_is_too_large_to_read_counts_for_each_test_that_it_may_spell(
    site, start, monkeypatch
):
    monkeypatch.setattr(quarantined, "MOST_READ_BYTES", 10)
    assert await withheld(site, site.host.commit(start, {"large": LINES})) == set(TESTS) - {PYTEST}


async def test_an_edit_is_found_in_a_file_that_main_has_moved_since(site):
    fork, site.farm.held = push(site, {"old.py": MAIN["api/tests/test_a.py"], "a.js": OTHER}), True
    push(site, {"old.py": None, "tests/test_a.py": MAIN["api/tests/test_a.py"]})
    await site.elect()
    for test in TESTS:
        await add(site, test)
    edit = site.host.commit(fork, {"old.py": MAIN["api/tests/test_a.py"] + "An edit.\n"})
    assert await withheld(site, edit) == {PYTEST}


async def test_an_edit_counts_though_a_later_change_undoes_it(site, start):
    await withheld(site, edit := site.host.commit(start, {"api/tests/test_a.py": "pass"}))
    assert await withheld(site, site.host.commit(edit, MAIN)) == {PYTEST}


@pytest.mark.parametrize(("is_undone", "more"), [(False, 0), (True, 0), (True, MOST_PATHS)])
async def test_an_edit_is_put_down_to_its_change_though_that_has_no_build(
    site, start, is_undone, more, monkeypatch
):
    monkeypatch.setitem(POLICIES, "classic", Idle)
    await site.elect()
    padding = [f"api/tests/a{number}.py" for number in range(more)]
    edit = site.host.commit(start, {"api/tests/test_a.py": "pass"} | dict.fromkeys(padding, "one"))
    undo = (
        site.host.commit(edit, MAIN | dict.fromkeys(padding, "two"))
        if is_undone
        else site.host.change("other", start)
    )
    first, *others = (site.host.change(name, start) for name in "abcd")
    ids = [(await site.approve(each)).id for each in (first, others[0], edit, undo, *others[1:])]

    def start_a_scout(gate, now):
        changes = map(gate.state.changes.__getitem__, ids)
        return gate.planner.start(reduce(gate.planner.extend, changes, gate.state.root), "scout", 0, "a test")

    scout = site.current.leader.engine.submit(start_a_scout)

    await until(lambda: scout.id in site.farm.quarantined)
    assert scout.withheld == (Withheld(PYTEST, ids[2 + is_undone]),)


async def test_an_edit_no_longer_counts_once_it_has_landed(site, start):
    site.farm.held = False
    edit = await site.approve(site.host.commit(start, {"api/tests/test_a.py": "pass"}))
    assert (await site.verdict(edit.id)).state == "merged"
    assert await withheld(site, site.host.change("later", start)) == set()
    await site.check()


async def test_a_named_file_narrows_a_wide_rule_and_must_be_on_main(site, start):
    with pytest.raises(Conflict, match=r"main has no file or folder web/b\.js"):
        await add(site, OTHER, files=("web/b.js",))
    await add(site, OTHER, files=("./web/",))
    assert await withheld(site, site.host.commit(start, {"docs": "login works"})) == set()
    assert await withheld(site, site.host.commit(start, {"web/b.js": ""})) == {OTHER}


async def test_a_namesake_counts_unless_main_shows_where_a_python_test_is_defined(site, start):
    await add(site, inherited := "tests/test_a.py::Test::test_c")
    change = await site.approve(
        site.host.commit(start, {"base.py": "def test_b(): pass\ndef test_c(): pass"})
    )
    builds = site.current.leader.engine.state.changes[change.id].builds
    await until(lambda: builds and builds[0] in site.farm.quarantined)
    assert {inherited, PYTEST} & {*site.farm.quarantined[builds[0]]} == {PYTEST}


async def test_a_name_that_fits_two_files_of_main_is_refused_until_one_is_named(site, start):
    pushed = push(site, {"tests/test_a.py": "def test_b(): pass"})
    await until(lambda: site.current.leader.engine.state.main == pushed)
    with pytest.raises(Conflict, match=r"in api/tests/test_a\.py and tests/test_a\.py: say which"):
        await add(site, PYTEST)
    views = (await add(site, PYTEST, files=("tests",))).tests
    assert [each.files for each in views if each.files] == [("tests",)]


async def test_a_test_whose_named_file_has_left_main_is_never_excused(site, start):
    await add(site, OTHER, files=("web/a.spec.js",))
    moved = push(site, {"web/a.spec.js": None})
    await until(lambda: site.current.leader.engine.state.main == moved)
    assert await withheld(site, site.host.change("any", start)) == {OTHER}
    views = (await site.ask(lambda service: service.show())).tests
    assert [each.test for each in views if each.missing_files] == [OTHER]


async def test_an_order_voids_no_build_and_a_restore_brings_the_list_back(site, start):
    await withheld(site, site.host.change("running", start))
    state, backup = site.current.leader.engine.state, await take_backup(site)
    live = set(state.live_builds)
    await site.ask(lambda service: service.remove(GO, ADMIN))
    version = (await add(site, "TestNew", until=time.time() + 10**6)).version
    assert state.live_builds == live

    await catch_up_from(site, backup)

    assert await listed(site) == sorted({*TESTS, "TestNew"} - {GO})
    assert site.current.leader.engine.state.quarantine.version == version


async def test_the_orders_that_a_restore_brings_back_are_posted_under_their_old_ids(site, hook):  # noqa: F811
    receiver = hook(events=("quarantined", "unquarantined"))
    await site.elect()
    await add(site, "TestOld")
    backup = await take_backup(site)
    await site.ask(lambda service: service.remove("TestOld", ADMIN))
    await add(site, "TestNew")
    await until(lambda: len({each["id"] for each in receiver.taken}) == 3)
    await site.current.kill()
    await catch_up_from(site, backup)
    await add(site, "TestLast")
    await until(lambda: receiver.taken[-1]["quarantine"]["test"] == "TestLast")
    assert len({each["id"] for each in receiver.taken}) == 4


async def test_it_expires_by_itself_and_each_order_is_posted(site, hook):  # noqa: F811
    receiver = hook()
    await site.elect()
    with pytest.raises(Conflict, match="would already be over"):
        await add(site, GO, until=1)
    for _ in range(2):
        await add(site, GO)
    await site.ask(lambda service: service.remove(GO, Caller("bob", "admin")))
    await add(site, PYTEST, until=time.time() + 1000)
    engine = site.current.leader.engine
    engine.now.time_of_day = lambda: time.time() + 1001
    engine.submit(lambda gate, now: None)

    await until(lambda: len({each["id"] for each in receiver.taken}) == 4)

    told = {each["id"]: each for each in receiver.taken}.values()
    assert [(each["event"], *map(each["quarantine"].get, ("test", "by", "expired"))) for each in told] == [
        ("quarantined", GO, "ada", False),
        ("unquarantined", GO, "bob", False),
        ("quarantined", PYTEST, "ada", False),
        ("unquarantined", PYTEST, "", True),
    ]
    assert await listed(site) == []
    assert (
        f"quarantine has expired: {PYTEST}" in slack.message(msgspec.convert([*told], list[Notice]))["text"]
    )


@pytest.mark.parametrize(
    "fields",
    [{"test": "a\nb"}, {"test": " a"}, {"reason": " "}, {"until": -1}, {"files": ["../a"]}, {"files": [""]}],
)
def test_a_bad_order_is_refused(fields):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"test": "a", "reason": "flaky"} | fields, QuarantineRequest)


@pytest.mark.parametrize(
    ("test", "words"),
    [
        (
            "../a/./test_b.py::C::test_d[e.py]",
            "a/test_b.py in any folder, or any file that spells `def test_d(`",
        ),
        ("TestSum/part", "any file that spells `TestSum`"),
        ("com.example.Foo::bar", "any file that spells `com` or `example` or `foo` or `bar`"),
        ("//:sum", "any file at all, or any file that spells `sum`"),
        ("12", "any file at all"),
    ],
)
def test_where_a_name_leaves_its_file_open_every_candidate_counts(test, words):
    assert str(OwnFiles.of(test, ())) == words


async def test_a_name_that_no_file_spells_needs_its_file(site):
    push(site, MAIN | {"notes.md": "Checkout pays", "web/b.spec.js": "checkout", "web/c.js": "pays"})
    await site.elect()
    with pytest.raises(Conflict, match="say which defines it with --file"):
        await add(site, "Checkout pays")
    await add(site, "Checkout pays", files=("web/c.js",))
    await add(site, OTHER)
    assert await listed(site) == ["Checkout pays", OTHER]
