from msgspec.structs import replace

from tollgate.base.config import Job
from tollgate.base.config_file import load_config
from tollgate.local.config_file import save_config

WRITTEN = """\
[repo]
url = "/srv/repo.git"
branch = "main"  # Not master.

# The slow one.
[[jobs]]
command = "make"
shards = 2

[cluster.cells]
old = "http://localhost:1"
"""


def test_only_what_differs_is_rewritten(tmp_path):
    path = tmp_path / "tollgate.toml"
    path.write_text(WRITTEN)
    old = load_config(path)
    save_config(path, old)
    assert path.read_text() == WRITTEN

    cluster = replace(old.cluster, cells={"new": "http://localhost:2"}, lease_seconds=5.0)
    new = replace(
        old, jobs=(Job(command="make 'all'"),), cluster=cluster, queue=replace(old.queue, max_carry=1)
    )
    save_config(path, new)

    assert load_config(path) == new
    assert 'branch = "main"  # Not master.\n\n# The slow one.\n' in path.read_text()
    save_config(path, two_jobs := replace(new, jobs=(*new.jobs, Job(name="lint", command="ruff"))))
    assert load_config(path) == two_jobs
