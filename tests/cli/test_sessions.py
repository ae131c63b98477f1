from tollgate.cli.sessions import forget_sessions, save_session, saved_session


def test_logout_forgets_every_sign_in_to_that_gate_and_no_other(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    save_session(["http://balancer", "http://own"], "first")
    save_session(["http://own"], "second")
    save_session(["http://another"], "third")
    assert saved_session(["http://balancer"]) == "first"
    assert forget_sessions(["http://own"])
    assert [saved_session([f"http://{each}"]) for each in ("balancer", "own", "another")] == ["", "", "third"]
