"""Known issues of the commands that have no fix yet. See docs/known-issues.md."""

import pytest

from tests.cli.test_odd_answers import UNSAVED, ask, impatient, posted  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its key is kept in the first home folder")
@pytest.mark.usefixtures("impatient")
async def test_an_unconfirmed_pause_is_repeated_from_another_home(ask, posted, tmp_path, monkeypatch):  # noqa: F811
    for home in ("first", "second"):
        monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / home))
        await ask("pause --reason deploy", {"/v1/pause": [UNSAVED]})
    first, repeat = posted
    assert repeat["key"] == first["key"]
