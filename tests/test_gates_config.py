"""What each of several gates takes from the one file."""

import pickle

import pytest
from msgspec.structs import replace

from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError
from tollgate.base.gates import Tenant, repository_of
from tollgate.core.model import Change, Pause
from tollgate.core.pausing.pauses import Pauses
from tollgate.core.state import State

BASE = """
[repo]
url = "https://bot:pw@git.example.com/team/mono.git"
merge_method = "squash"
share = 8
[[jobs]]
command = "make"
secrets = ["DEPLOY", "BOTH"]
[cluster]
coordinators = { a = "http://127.0.0.1:1" }
cells = { c = "http://127.0.0.1:2" }
[gitea]
url = "https://git.example.com"
repo = "team/mono"
dashboard_url = "https://gate.example.com/"
"""
CI = '[ci]\nsees_every_file = true\nchecks = ["test"]\n'
RELEASE = '[[gates]]\nname = "rel"\nbranch = "release/1"\n'
TOOLS = '[[gates]]\nname = "tools"\nbranch = "main"\nurl = "git@git.example.com:team/tools"\n'


@pytest.fixture
def load(tmp_path):
    def load(text):
        (tmp_path / "file").write_text(BASE + text)
        return load_config(tmp_path / "file")

    return load


def test_a_gate_alone_runs_on_the_file_as_it_is(load):
    config = load("")
    assert config.for_gate("default") is config and config.tenant is None


def test_a_gate_inherits_what_it_leaves_out_and_has_addresses_of_its_own(load):
    config = load(RELEASE)
    own = config.for_gate("rel")
    assert (own.repo.branch, own.repo.merge_method, own.repo.share) == ("release/1", "squash", 1)
    assert (own.repo.url, own.job_digest, own.gitea.repo) == (config.repo.url, config.job_digest, "team/mono")
    assert own.cluster.coordinators == {"a": "http://127.0.0.1:1/gates/rel"}
    assert own.dashboard_url == "https://gate.example.com/gates/rel"
    assert config.for_gate("default").cluster == config.cluster
    assert config.for_gate("default").repo == replace(config.repo, may_read=())


def test_another_gate_changes_nothing_that_this_one_runs_on(load):
    assert load(RELEASE).every_gate == load(RELEASE + TOOLS).every_gate[:2]


@pytest.mark.parametrize("keys", ["", 'name = "test"\nhang_after_seconds = 3600.0'])
def test_the_jobs_keep_their_digest_on_the_way_to_their_gates_process(load, keys):
    own = load(f'{RELEASE}[[gates.jobs]]\ncommand = "x"\n{keys}').for_gate("rel")
    assert pickle.loads(pickle.dumps(own)).job_digest == own.job_digest


def test_the_forge_serves_the_repositories_on_its_host_and_no_others(load):
    assert load(TOOLS).for_gate("tools").gitea.repo == "team/tools"
    elsewhere = TOOLS.replace("git.example", "other.example")
    assert load(f"{elsewhere}no_forge = true").for_gate("tools").forge is None


@pytest.mark.parametrize(
    "url", ["https://alias/team/tools", "ssh://git@git.example:2222/team/tools", "/srv/a.git"]
)
def test_a_gate_does_not_lose_its_forge_in_silence(load, url):
    gate = f'[[gates]]\nname = "tools"\nbranch = "main"\nurl = "{url}"\n'
    with pytest.raises(TollgateError, match=r"gate tools: .* its forge is unknown"):
        load(gate)
    own = '[gates.gitea]\nurl = "https://alias"\nrepo = "team/tools"'
    assert load(gate + own).for_gate("tools").gitea.url == "https://alias"
    with pytest.raises(TollgateError, match="keep one of them"):
        load(f"{gate}no_forge = true\n{own}")


def test_a_gate_may_use_a_ci_beside_one_with_workers(load):
    own = load(RELEASE + '[gates.ci]\nsees_every_file = true\nchecks = ["test"]').for_gate("rel")
    assert (own.jobs, own.ci.checks) == ((), ("test",))


def test_a_repository_gets_only_the_secrets_that_its_own_jobs_list(load):
    config = load(RELEASE + TOOLS + '[[gates.jobs]]\ncommand = "x"\nsecrets = ["NPM", "BOTH"]')
    assert config.for_gate("default").tenant == config.for_gate("rel").tenant == Tenant(withheld=("NPM",))
    tools = config.for_gate("tools").tenant
    assert tools.id and (tools.secrets, tools.withheld) == (("BOTH", "NPM"), ("DEPLOY",))
    assert load(TOOLS).for_gate("tools").tenant.withheld == ("BOTH", "DEPLOY")


@pytest.mark.parametrize("url", ["https://u:p@w@h/a/b.git/", "ssh://git@h/a/b", "git@h:a/b.git", "h:a/b"])
def test_the_ways_to_write_an_origin_name_one_repository(url):
    assert repository_of(url) == "h/a/b"


@pytest.mark.parametrize(
    ("text", "words"),
    [
        (RELEASE * 2, "two gates are named rel"),
        (RELEASE.replace('"rel"', '"default"'), "two gates are named default"),
        (RELEASE + RELEASE.replace('"rel"', '"again"'), "again guards release/1, as rel does"),
        (TOOLS.replace("team/tools", "team/mono"), r"tools guards main, as \[repo\] does"),
        (RELEASE.replace('"rel"', '"../x"'), "name"),
        (RELEASE + "share = 0", "share"),
        (RELEASE + "share = nan", "share"),
        ('[gates]\nname = "rel"', "two brackets"),
        (RELEASE + '[[gates.jobs]]\ncommand = "a"\n' * 2, "gate rel: two jobs"),
    ],
)
def test_gates_that_make_no_sense_are_refused(load, text, words):
    with pytest.raises(TollgateError, match=words):
        load(text)


def test_a_wrong_name_lists_the_right_ones(load):
    with pytest.raises(TollgateError, match="no gate named rl, only default, rel"):
        load(RELEASE).for_gate("rl")


def test_a_restores_hint_confirms_the_changes_of_no_other_gate(load):
    state = State(untraced={3}, changes={3: Change(id=3, commit="c", key="k", approved_at=1, place=3)})
    words = Pauses(load(RELEASE).every_gate[1], state).in_words(Pause("restored"))
    assert "`tollgate resume --confirm IDS --gate rel`" in words


def test_gates_that_inherit_one_ci_stay_within_its_limit_together(tmp_path):
    jobs = BASE[BASE.index("[[jobs]]") : BASE.index("[cluster]")]
    text = BASE.partition("[gitea]")[0].replace(jobs, f"{CI}max_builds = 2\n")
    (tmp_path / "file").write_text(text + RELEASE)
    config = load_config(tmp_path / "file")
    assert sum(config.for_gate(name).ci.max_builds for name in ("default", "rel")) <= 2


@pytest.mark.parametrize(("more", "parts"), [("", [16, 2]), (CI.replace("[ci]", "[gates.ci]"), [18, 10])])
def test_they_divide_it_by_their_shares(tmp_path, more, parts):
    ci = f"{CI}max_builds = 18\n"
    (tmp_path / "file").write_text(BASE.partition("[[jobs]]")[0] + ci + RELEASE + more)
    assert [each.ci.max_builds for each in load_config(tmp_path / "file").every_gate] == parts


def test_with_several_gates_each_gate_reads_only_what_is_listed_for_it(load, tmp_path):
    def may_read(config):
        return [each.repo.may_read for each in config.every_gate]

    assert may_read(load("")) == [None]
    assert may_read(load(RELEASE)) == [(), ()]
    assert may_read(load(RELEASE + TOOLS)) == [(), (), ()]
    team, lib = "https://git.example.com/team/*", "ssh://git@git.example.com/lib.git"
    (tmp_path / "file").write_text(BASE.replace("share = 8", f'may_read = ["{team}"]') + RELEASE + TOOLS)
    assert may_read(load_config(tmp_path / "file")) == [(team,), (team,), ()]
    assert may_read(load(f'{TOOLS}may_read = ["{lib}"]')) == [(), (lib,)]


@pytest.mark.parametrize("url", ["https://git.example.com", "https://a:pw@git.example.com/lib", "lib"])
def test_a_repository_to_read_needs_a_path_and_no_password(load, url):
    with pytest.raises(TollgateError, match="a URL with a path and no password"):
        load(f'{TOOLS}may_read = ["{url}"]')
