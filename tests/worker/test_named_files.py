from pathlib import Path

from tollgate.worker.secrets.files import files_named_in


def test_a_helpers_link_to_a_program_of_the_system_is_not_hidden(tmp_path):
    (link := tmp_path / "interpreter").symlink_to(Path("/usr/bin/env"))
    assert files_named_in(f"!{link} {tmp_path}/secret") == {tmp_path / "secret"}
