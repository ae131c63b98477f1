import time

import pytest

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.runtime.tokens import Caller, Tokens, Unauthorized, create_tokens


def test_a_comment_or_a_token_that_was_commented_out_opens_nothing(tmp_path):
    (tmp_path / "admin").write_text("# rotated in May\n\nnew  # the release bot\r\n#old\n")
    tokens = Tokens(tmp_path)

    assert (tokens.own("admin"), tokens.require("Bearer new", "admin")) == ("new", "admin")
    for shown in ("#", "May", "old", "#old", "bot", ""):
        with pytest.raises(Unauthorized):
            tokens.require(f"Bearer {shown}", "admin")


def test_an_emptied_file_accepts_nobody_but_does_not_stop_its_process(tmp_path):
    create_tokens(tmp_path)
    tokens = Tokens(tmp_path)
    token = tokens.own("cluster")

    (tmp_path / "cluster").write_text("")

    assert tokens.own("cluster") == token
    with pytest.raises(Unauthorized):
        tokens.require(f"Bearer {token}", "cluster")
    with pytest.raises(TollgateError, match="missing or empty"):
        Tokens(tmp_path).own("cluster")


def test_new_tokens_are_private_and_replace_none(tmp_path):
    (tmp_path / "admin").write_text("kept\n")
    create_tokens(tmp_path)
    assert Tokens(tmp_path).own("admin") == "kept"
    assert (tmp_path / "worker").stat().st_mode & 0o777 == 0o600


def test_a_token_is_known_by_the_name_in_its_comment_and_the_name_opens_nothing(tmp_path):
    (tmp_path / "approver").write_text("\ufeffone  # rotated in May\r\ntwo #Name: Zoë Li  # a laptop\r\n")
    tokens = Tokens(tmp_path)
    assert tokens.identify("Bearer one", "approver") == Caller("the approver token", "approver")
    assert tokens.identify("Bearer two", "approver") == Caller("Zoë Li", "approver")
    with pytest.raises(Unauthorized):
        tokens.identify("Bearer Zoë Li", "approver")


def test_a_file_that_cannot_be_read_for_a_while_keeps_its_last_tokens(tmp_path):
    create_tokens(tmp_path)
    tokens = Tokens(tmp_path)
    token = tokens.own("cluster")

    # Unlike a mode of 000, this stops root too.
    (tmp_path / "cluster").unlink()
    (tmp_path / "cluster").mkdir()

    assert (tokens.own("cluster"), tokens.require(f"Bearer {token}", "cluster")) == (token, "cluster")
    with pytest.raises(TollgateError, match="can't read"):
        Tokens(tmp_path).own("cluster")


def test_a_leaked_token_ends_though_its_new_file_stays_unreadable(tmp_path, monkeypatch):
    create_tokens(tmp_path)
    tokens = Tokens(tmp_path)
    leaked = tokens.own("admin")
    (tmp_path / "admin").unlink()
    (tmp_path / "admin").mkdir()
    monkeypatch.setattr(time, "monotonic", lambda: 0.0)
    tokens.require(f"Bearer {leaked}", "admin")

    monkeypatch.setattr(time, "monotonic", lambda: 61.0)
    with pytest.raises(Unavailable, match=r"can't read .*admin"):
        tokens.require(f"Bearer {leaked}", "admin")
    assert tokens.own("admin") == leaked


def test_an_unreadable_file_stops_no_other_token(tmp_path):
    (tmp_path / "admin").mkdir()
    (tmp_path / "approver").write_text("one\n")
    assert Tokens(tmp_path).require("Bearer one", "admin", "approver") == "approver"
