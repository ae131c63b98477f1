"""A store on which every leader of 0.3.0 died opens, and the gate goes on. See make_poisoned.py."""

import pytest

from tests.upgrade.make_fixture import events
from tests.upgrade.make_poisoned import DEEP, commit
from tests.upgrade.old_data import OldData
from tollgate.core.records import FORMAT
from tollgate.runtime.folders import remove_folder


@pytest.fixture
def upgraded(request, tmp_path):
    old = OldData(tmp_path, 3, "sqlite", f"poisoned-{request.param}")
    old.install()
    try:
        old.gate.cli("up")
        yield old
        api = old.gate.api
        assert api.endings(api.approve(commit(old.project, old.project.main, "fresh"))) == ["merged"]
        assert [each["format"] for each in events(api) if each["type"] == "elected"].count(FORMAT) == 1
    finally:
        old.gate.down()
        # pytest can't delete so deep a checkout.
        remove_folder(old.gate.folder)


@pytest.mark.parametrize("upgraded", ["rewound"], indirect=True)
def test_changes_on_a_rewound_main_fail_and_bring_nothing_back(upgraded):
    assert upgraded.gate.api.endings(1, 400) == ["failed", "failed"]
    assert upgraded.project.origin_git("ls-tree", "--name-only", "main") == "README"


@pytest.mark.parametrize("upgraded", ["deep"], indirect=True)
def test_changes_in_a_deep_folder_land(upgraded):
    assert upgraded.gate.api.endings(1, 2) == ["merged", "merged"]
    assert upgraded.project.files() == {DEEP + name for name in "abc"}
