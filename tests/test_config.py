import re
from pathlib import Path

import msgspec
import pytest

from tollgate.base import config as sections
from tollgate.base.config import Security
from tollgate.base.config_file import load_config, parse_config
from tollgate.base.errors import TollgateError
from tollgate.runtime.net import listen_host

ROOT = Path(__file__).parent.parent
EXAMPLE = ROOT / "deploy" / "tollgate.toml"
LEAST = '[repo]\nurl = "/srv/repo.git"\n[[jobs]]\ncommand = "true"\n'
SECTIONS = sections.Section.__subclasses__() + sections.ForgeSettings.__subclasses__()
KEYS = {
    field.name
    for section in SECTIONS
    if section is not sections.Config
    for field in msgspec.structs.fields(section)
}


def test_the_example_shows_the_real_defaults():
    written = load_config(EXAMPLE)
    uncommented = parse_config(re.sub(r"(?m)^# (\w+ = |\[gitea\])", r"\1", EXAMPLE.read_text()), "example")
    for section in (
        uncommented.repo,
        *uncommented.jobs,
        uncommented.queue,
        uncommented.cluster,
        uncommented.retention,
    ):
        for field in msgspec.structs.fields(section):
            if field.default not in (None, (), msgspec.NODEFAULT):
                assert getattr(section, field.name) == field.default, field.name
    assert written.security.tokens_dir == str(EXAMPLE.resolve().parent / "tokens")


@pytest.mark.parametrize(
    "page", [EXAMPLE, ROOT / "docs/reference/configuration.md"], ids=lambda page: page.name
)
def test_every_key_is_documented(page):
    assert not KEYS - set(re.findall(r"\w+", page.read_text()))


def test_a_path_starts_from_the_files_directory_and_a_url_is_left_alone(tmp_path):
    for url, expected in [("repo.git", str(tmp_path / "repo.git")), ("git@host:a/b.git", "git@host:a/b.git")]:
        (tmp_path / "file").write_text(LEAST.replace("/srv/repo.git", url))
        assert load_config(tmp_path / "file").repo.url == expected


def test_a_committer_that_git_would_refuse_is_refused_at_once():
    with pytest.raises(TollgateError, match="committer_name"):
        parse_config(LEAST, "file", {"repo": {"committer_name": ""}})


@pytest.mark.parametrize("password", ["made/up", "made-up/", "made up/x", "/made-up"])
def test_a_slash_in_the_origins_password_is_refused_and_not_quoted(password):
    with pytest.raises(TollgateError, match="%2F") as raised:
        parse_config(LEAST, "file", {"repo": {"url": f"https://ci:{password}@host/repo.git"}})
    assert "made" not in str(raised.value)
    for url in ("https://host:8443/a@b.git", "https://ci:made%2Fup@host/a@b.git", "http://[::1]:80/a@b"):
        assert parse_config(LEAST, "file", {"repo": {"url": url}}).repo.url == url


def test_a_file_saved_on_windows_reads_the_same(tmp_path):
    (tmp_path / "unix").write_text(LEAST)
    (tmp_path / "windows").write_bytes(LEAST.replace("\n", "\r\n").encode("utf-8-sig"))
    assert load_config(tmp_path / "windows") == load_config(tmp_path / "unix")


@pytest.mark.parametrize(
    ("more", "words"),
    [
        ("shard = 2", "unknown field `shard`"),
        ("shards = 0", "shards"),
        ('name = "tést"', r"jobs\[0\].name: Expected a name of up to 63 ASCII letters"),
        ('[[jobs]]\nname = "blank"\ncommand = " "', r"jobs\[1\].command: Expected a shell command"),
        ('[cluster.cells]\n"a b" = "http://localhost:1"', "a name in cluster.cells: Expected a name"),
        ('[cluster.cells]\na = "http://localhost:1/"', "an address with no path"),
        ('[gitea]\nurl = "https://a"\nrepo = "b/c.git"', "without .git"),
        ('[gitea]\nurl = "https://a"\nrepo = "b/c"\ndashboard_url = "gate"', "starts with http"),
        ("timeout_seconds = inf", "timeout_seconds"),
        ('[[jobs]]\ncommand = "false"', "same name"),
        *(
            (f'[[jobs]]\nname = "b"\ncommand = "x"\njunit = "{glob}"', "junit of job b must match files")
            for glob in (".", "./", "out/", "out/**", "/out/a.xml", "../a.xml", "out/**.xml")
        ),
        ("[queue]\nwindow_floor = 5\nwindow_ceiling = 4", "window_ceiling"),
        ('[cluster.stores]\na = "http://localhost:1"', "three members"),
        ('[cluster.cells]\na = "localhost:1"', "cells"),
        ('[cluster.cells]\na = "http://localhost:99999"', "range"),
        ('[cluster.cells]\na = "http://localhost:1"\nb = "http://localhost:1"', "same address"),
        ('[cluster.coordinators]\na = "https://a:1"\nb = "https://b:1"', "can't share SQLite"),
    ],
)
def test_a_mistake_is_named(more, words):
    with pytest.raises(TollgateError, match=words):
        parse_config(LEAST + more, "file")


def test_options_override_the_file_unless_it_has_several_jobs():
    config = parse_config(
        LEAST + "shards = 2", "file", {"jobs": {"command": "make"}, "queue": {"policy": "wide"}}
    )
    assert (config.jobs[0].command, config.shards, config.queue.policy) == ("make", 2, "wide")
    with pytest.raises(TollgateError, match="several jobs"):
        parse_config(
            LEAST + '[[jobs]]\nname = "lint"\ncommand = "true"', "file", {"jobs": {"command": "make"}}
        )


def test_no_plain_listener_goes_beyond_loopback_unless_asked_for():
    assert listen_host("http://localhost:1", Security()) == "127.0.0.1"
    assert listen_host("http://gate.example:1", Security(allow_plain=True)) == "0.0.0.0"
    with pytest.raises(TollgateError, match="allow_plain"):
        listen_host("http://gate.example:1", Security())


def test_jobs_in_single_brackets_are_named():
    with pytest.raises(TollgateError, match="two brackets"):
        parse_config(LEAST.replace("[[jobs]]", "[jobs]"), "file")


def test_a_path_may_start_from_home(tmp_path):
    (tmp_path / "file").write_text(LEAST + '[security]\ntokens_dir = "~/tokens"')
    assert load_config(tmp_path / "file").security.tokens_dir == str(Path.home() / "tokens")


@pytest.mark.parametrize(
    ("table", "key", "value"), [("repo", "timeout_seconds", 1e9), ("retention", "log_bytes_per_shard", 2**64)]
)
def test_a_number_that_the_system_cannot_hold_is_refused(table, key, value):
    text = '[repo]\nurl = "/srv/repo.git"\n[[jobs]]\ncommand = "true"\n'
    with pytest.raises(TollgateError, match=key):
        parse_config(text, "a file", {table: {key: value}})


@pytest.mark.parametrize("table", ["[checkout]", '[[gates]]\nname = "b"\nbranch = "b"\n[gates.checkout]'])
def test_a_shared_checkout_is_refused_with_its_remedy(table):
    text = f'[repo]\nurl = "x"\n[[jobs]]\ncommand = "true"\n{table}\nshared = '
    parse_config(text + "false", "the file")
    with pytest.raises(TollgateError, match="delete `shared`"):
        parse_config(text + "true", "the file")


@pytest.mark.parametrize("key", ["locks_in_home", "unseen_ports"])
@pytest.mark.parametrize(
    "table", ["", '[[gates]]\nname = "b"\nbranch = "b"\n[[gates.jobs]]\ncommand = "x"\n']
)
def test_a_key_for_jobs_that_took_turns_is_refused_with_its_remedy(key, table):
    text = f'[repo]\nurl = "x"\n[[jobs]]\ncommand = "true"\n{table}{key} = false'
    with pytest.raises(TollgateError, match=f"delete `{key}`.*`sealed = true`"):
        parse_config(text, "the file")
