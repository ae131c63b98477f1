"""The mask finds the files of secrets as the job sees them. All of these are made up."""

import os

import pytest

from tests.worker.jobs import run, shell_runner
from tollgate.protocol.messages import NamedSecrets
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.secrets.masking import Mask

FETCH = "printf made-%s up >"


async def masked_log_of(folder, command, **options):
    runner, output = shell_runner(folder, command, **options), bytearray()
    (mask := Mask()).cover(NamedSecrets(), os.environ)
    runner.report_start = mask.follow
    assert (await run(runner, lambda data: output.extend(mask.feed(data)))).passed
    return (output + mask.end()).decode()


@pytest.mark.parametrize(
    "command",
    [
        f'{FETCH}/tmp/token; set -x; true "$(cat /tmp/token)"',
        f'{FETCH}~/token; set -x; true "$(cat ~/token)"',
        f'{FETCH}token; set -x; true "$(cat $PWD/token)"',
        f'mkdir a; {FETCH}a/token; set -x; cd $PWD/a; true "$(cat token)"',
        f'{FETCH}/tmp/a; ln -s /tmp/a /tmp/token; set -x; true "$(cat /tmp/token)"',
        f"set -x; export A_TOKEN_FILE=/tmp/a; {FETCH}/tmp/a; read -r a </tmp/a || true $a",
        f'{FETCH}"$NPM_TOKEN_FILE"; echo true $(cat "$NPM_TOKEN_FILE")',
    ],
)
async def test_a_sealed_jobs_own_file_is_learnt_though_the_job_ends_at_once(tmp_path, monkeypatch, command):
    monkeypatch.setenv("NPM_TOKEN_FILE", "/var/tmp/fetched")
    assert (await masked_log_of(tmp_path, command)).endswith("true ***\n")


async def test_so_is_that_of_a_job_with_no_sandbox(tmp_path):
    command, isolation = f'{FETCH}token; set -x; true "$(cat token)"', Isolation(enabled=False)
    assert (await masked_log_of(tmp_path, command, isolation=isolation)).endswith("true ***\n")


async def test_a_job_can_not_test_its_guesses_at_a_hidden_file(tmp_path):
    (hidden := tmp_path / "tokens").mkdir()
    (hidden / "token").write_text("made-up")
    command = f"ln -s {hidden}/token token; echo + cat token {hidden}/token; echo made-up"
    assert (await masked_log_of(tmp_path, command)).endswith("\nmade-up\n")
