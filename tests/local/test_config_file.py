import random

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


# Each table may be absent, empty, at its defaults, or changed.
TABLES = {
    "tries": ["", "secrets = []", 'secrets = ["A_TOKEN"]', "enabled = false"],
    "queue": ["", "confirm_first = false", "confirm_first = true", "max_carry = 1"],
    "job_limits": ["", "unsealed = false", "unsealed = true", 'labels = ["big"]'],
    "checkout": ["", "local_folders = []", 'local_folders = ["/srv/a"]'],
}


def random_text(chance):
    def tables(prefix):
        chosen = chance.sample(sorted(TABLES), chance.randrange(len(TABLES) + 1))
        written = [(name, chance.choice(TABLES[name])) for name in chosen]
        if chance.random() < 0.3:
            return "".join(f"{name} = {{{keys}}}\n" for name, keys in written)
        return "".join(f"[{prefix}{name}]\n{keys}\n" for name, keys in written)

    text = tables("") + '[repo]\nurl = "/srv/repo.git"\njobs_file = "jobs.toml"\n'
    for name in chance.sample("abc", chance.randrange(3)):
        text += f'[[gates]]\nname = "{name}"\nbranch = "{name}"\n'
        text += chance.choice(["", "dry_run = false\n", "dry_run = true\n", "may_read = []\n"])
        text += tables("gates.") + '[[gates.jobs]]\ncommand = "make"\n' * chance.randrange(2)
    return text


def test_what_is_saved_loads_to_the_same_settings_for_every_gate(tmp_path):
    chance, path, given = random.Random(1), tmp_path / "tollgate.toml", tmp_path / "given.toml"
    for _ in range(200):
        path.write_text(random_text(chance))
        # The second save edits what the first has written.
        for _ in range(2):
            before = path.read_text()
            given.write_text(random_text(chance))
            save_config(path, config := load_config(given))
            assert load_config(path) == config, f"{given.read_text()}\nover\n{before}"
