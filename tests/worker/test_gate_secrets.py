from tollgate.worker.secrets.variables import gate_secrets


def test_an_entry_among_the_tokens_that_cannot_be_read_is_passed_over(tmp_path):
    # Kubernetes mounts a secret with such a folder.
    (tmp_path / "..data").mkdir()
    (tmp_path / "worker").write_text("0123456789abcdef\n")
    assert gate_secrets(tmp_path) == {"0123456789abcdef"}
