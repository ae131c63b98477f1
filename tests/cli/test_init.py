"""What `init` writes can be read by a person as well as by the gate."""

from tests.cluster.harness import tollgate
from tollgate.base.config_file import load_config


def test_each_node_stands_under_its_own_table_and_the_job_is_left_alone(tmp_path):
    job, cells = "true\ncell-1 = x\n", ",".join(f"127.0.0.{number}" for number in range(1, 5))
    tollgate("init", "--dir", tmp_path, "--repo", "https://git.example/a.git", "--job", job, "--cells", cells)
    lines = (path := tmp_path / "tollgate.toml").read_text().partition("[cluster.cells]\n")[2].splitlines()
    assert lines[:5] == [*(f'cell-{number} = "http://127.0.0.{number}:7410"' for number in range(1, 5)), ""]
    assert (load_config(path).jobs[0].command, load_config(path).cluster.stores) == (job, {})
