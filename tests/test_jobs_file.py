"""Reading a repository's jobs file, and the server's keys that bound it."""

import json
import pickle

import pytest
from click.testing import CliRunner

from tollgate.base.config_file import parse_config
from tollgate.base.errors import TollgateError
from tollgate.base.jobs_file import BadJobsFile, parse_jobs_file
from tollgate.cli.main import main

REPO = '[repo]\nurl = "/srv/repo.git"\njobs_file = ".tollgate.toml"\n'
LIMITS = '[job_limits]\nlabels = ["gpu"]\nmax_shards = 4\nsecrets = ["KEY"]\n'
JOB = '[[jobs]]\ncommand = """\nmake\nmake test # é\n"""\n'


def read(content, server=REPO + LIMITS):
    return parse_jobs_file(
        content if isinstance(content, bytes) else content.encode(), parse_config(server, "-")
    )


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + JOB,
        JOB.replace("\n", "\r\n"),
        JOB.rstrip(),
        f"# A comment.\n\n{JOB}",
        JOB
        + 'name = "test"\nshards = 1\nsealed = true\nhang_after_seconds = 3600\nlabels = []\nvoting = true\n',
        JOB + 'secrets = ["KEY"]\n',
        'jobs = [{ command = "make\\nmake test # é\\n" }]',
    ],
)
def test_another_spelling_gives_the_same_jobs(text):
    assert read(text) == read(JOB)


@pytest.mark.parametrize("more", ["shards = 2", "voting = true\npaths = ['a/**']", "secrets = ['OWN']"])
def test_any_real_edit_gives_another_digest(more):
    assert read(JOB + more).digest != read(JOB).digest


def test_the_servers_secrets_are_added_to_each_job():
    jobs = read(f'{JOB}secrets = ["OWN"]\n{JOB}name = "other"\nsecrets = []').jobs
    assert [job.secrets for job in jobs] == [("KEY", "OWN"), ("KEY",)]


@pytest.mark.parametrize(
    ("content", "words"),
    [
        ("", "no voting job"),
        (JOB + "voting = false", "voting = false"),
        (JOB + JOB, "same name"),
        (JOB + "shard = 2", "jobs[0]: Object contains unknown field `shard`"),
        (JOB + 'shards = "2"', "jobs[0].shards: Expected `int`"),
        (JOB + "timeout_seconds = nan", "jobs[0].timeout_seconds"),
        (JOB + f"shards = {'9' * 5000}", "digits"),
        (JOB + 'failure_pattern = "a{99999999999999999999}"', "too large"),
        (JOB + f'{JOB}name = "b"\nshards = 4', "jobs[1].shards: the jobs have 5 shards together"),
        (JOB + 'labels = ["gpu", "prod"]', "jobs[0].labels: job test asks for prod"),
        (JOB + f'{JOB}name = "b"\nvoting = false\nlabels = ["prod"]', "jobs[1].labels"),
        (JOB + "sealed = false", "jobs[0].sealed"),
        (JOB + 'runner = "fake"', "jobs[0].runner"),
        (JOB + 'junit = "../out.xml"', "junit"),
        (JOB + "[job_limits]\nunsealed = true", "`job_limits` does not belong here"),
        ('[jobs]\ncommand = "make"', "two brackets"),
        ('[[job]]\ncommand = "make"', "`job` does not belong here"),
        ('[[jobs]]\ncommand = " "', "jobs[0].command"),
        ('[[jobs]]\ncommand = "true\\u0000; false"', "NUL"),
        ("[[jobs]]\ncommand = “make”", "line 2"),
        ("<<<<<<< HEAD\n" + JOB, "line 1"),
        ("jobs = " + "[" * 5000, "nested too deeply"),
        ("[" + "a." * 4000 + "a]", "line 1 has more than 100 dots"),
        (JOB + f"test_pattern = '{'[a-z]' * 500}'", "2000 characters together"),
        (JOB.encode("utf-16"), "UTF-8"),
        (JOB.encode("cp1252"), "UTF-8"),
        ("version https://git-lfs.github.com/spec/v1\noid sha256:00\n", "Git LFS"),
    ],
    ids=lambda value: str(value)[-30:],
)
def test_a_bad_file_is_refused_with_its_key_and_the_reason(content, words):
    with pytest.raises(BadJobsFile, match=r"^\.tollgate\.toml: ") as refusal:
        read(content)
    assert words in str(refusal.value)


def test_the_server_can_allow_more():
    text = JOB + 'sealed = false\nrunner = "fake"'
    (job,) = read(text, REPO + '[job_limits]\nunsealed = true\nrunners = ["fake"]').jobs
    assert (job.sealed, job.runner) == (False, "fake")


@pytest.mark.parametrize(
    ("server", "words"),
    [
        (REPO + JOB, "takes the place of"),
        (REPO + '[ci]\nchecks = ["test"]', "remove repo.jobs_file"),
        ('[repo]\nurl = "/srv/repo.git"\n' + JOB + LIMITS, "set that, or delete the table"),
        *(
            (REPO.replace(".tollgate.toml", path), "from the top")
            for path in ("", "/a", "./a", "a/../b", "a/")
        ),
    ],
)
def test_a_server_that_contradicts_itself_is_refused(server, words):
    with pytest.raises(TollgateError, match=words):
        parse_config(server, "-")


def test_each_gate_inherits_the_file_and_its_limits_unless_it_has_its_own():
    config = parse_config(
        f"{REPO}{LIMITS}"
        '[[gates]]\nname = "heir"\nbranch = "a"\n'
        '[[gates]]\nname = "fixed"\nbranch = "b"\n[[gates.jobs]]\ncommand = "make"\n'
        '[[gates]]\nname = "guest"\nbranch = "c"\nurl = "/srv/other.git"\njobs_file = "ci/jobs.toml"\n'
        '[gates.job_limits]\nsecrets = ["THEIRS"]\n',
        "-",
    )
    _, heir, fixed, guest = config.every_gate
    assert (heir.jobs_file, heir.job_limits.labels) == (".tollgate.toml", ("gpu",))
    assert (fixed.jobs_file, fixed.jobs[0].command) == (None, "make")
    assert (guest.jobs_file, guest.job_limits.labels) == ("ci/jobs.toml", ())
    for gate, unlisted in (heir, "THEIRS"), (guest, "KEY"):
        with pytest.raises(BadJobsFile, match=f"to keep {unlisted} from the other gates"):
            parse_jobs_file(f'{JOB}secrets = ["{unlisted}"]'.encode(), gate)
    with_jobs = guest.with_jobs(parse_jobs_file(f'{JOB}secrets = ["THEIRS"]'.encode(), guest).jobs)
    assert with_jobs.tenant == guest.tenant
    assert (guest.tenant.secrets, guest.tenant.withheld) == (("THEIRS",), ("KEY",))


def check(*arguments):
    done = CliRunner(env={"TOLLGATE_URL": ""}).invoke(main, ["check", *map(str, arguments), "--json"])
    return done.exit_code, " ".join(each["detail"] for each in json.loads(done.stdout))


def test_the_command_checks_a_local_copy_with_the_limits_if_it_has_them(tmp_path):
    (server := tmp_path / "tollgate.toml").write_text(REPO + LIMITS)
    (copy := tmp_path / "jobs.toml").write_text(JOB + "shards = 50")
    assert check(copy) == (
        0,
        "a build runs test on 50 worker(s) not checked: give --dir or --config, or set TOLLGATE_URL",
    )
    status, words = check(copy, "--config", server)
    assert (status, words.endswith("allows 4")) == (1, True)


def test_the_command_refuses_what_the_gate_would_not_read(tmp_path):
    (copy := tmp_path / "jobs.toml").write_text(JOB + "#" * 2**16)
    (link := tmp_path / "link.toml").symlink_to(copy)
    for path, words in (
        (copy, "64 KiB"),
        (link, "symbolic"),
        (tmp_path, "directory"),
        (tmp_path / "no", "No such"),
    ):
        status, told = check(path)
        assert (status, words in told) == (1, True), told


def test_the_digest_of_the_jobs_is_the_same_in_another_process():
    config = parse_config(REPO + LIMITS, "-")
    assert pickle.loads(pickle.dumps(config)).job_digest == config.job_digest
