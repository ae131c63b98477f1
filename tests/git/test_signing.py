"""Git itself verifies what the gate signs, and a key that can't sign is refused."""

import os

import pytest

from tests.git.keys import REQUIRE_SIGNATURES, new_key, trust
from tests.git.rig import approval
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError
from tollgate.git.origin.push import PushRefused
from tollgate.git.signing import Signer
from tollgate.runtime.private_paths import gate_paths


@pytest.mark.parametrize(
    ("method", "options"),
    [
        ("merge", ""),
        ("squash", ""),
        ("merge", "-t ecdsa -b 256"),
        ("merge", "-t ecdsa -b 384 -m PKCS8"),
        ("squash", "-t ecdsa -b 521"),
        ("merge", "-t rsa -b 2048"),
        ("squash", "-t rsa -b 2048 -m PEM"),
    ],
)
async def test_git_verifies_each_commit_of_a_landing(host, leaders, tmp_path, method, options):
    trust(host.path, key := new_key(tmp_path / "key", *options.split()))
    leader = await leaders.next(signing_key=str(key), merge_method=method)
    titles = ["Plain", "Reworded [skip ci]", "Größe\r\n\ngpgsig -----BEGIN SSH SIGNATURE-----\n\n x"]
    changes = [approval(host.commit(host.first, {f"f{n}": "1"}, each), each) for n, each in enumerate(titles)]
    steps = await leader.steps(await leader.origin.read_main(), *changes)
    commits, _ = await leader.origin.land(leader.mark, "landing", host.first, steps)
    assert host.git("rev-list", "--first-parent", "--reverse", f"{host.first}..main").split() == [*commits]
    host.git("verify-commit", *commits)
    assert "(skip ci)" in host.git("log", "-1", commits[1])
    assert [*map(host.tree, commits)] == [step.tree for step in steps]
    host.git("fsck", "--strict")


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_the_trial_push_is_signed_and_its_refusal_names_the_remedy(host, leaders, tmp_path, method):
    trust(host.path, key := new_key(tmp_path / "key"))
    host.hook("pre-receive", REQUIRE_SIGNATURES)
    await (await leaders.next(signing_key=str(key), merge_method=method)).host_check.check()
    for other, remedy in ((None, "set repo.signing_key"), (str(new_key(tmp_path / "other")), "must trust")):
        with pytest.raises(PushRefused, match=f"unverified commit.*{remedy}"):
            await (await leaders.next(signing_key=other, merge_method=method)).host_check.check()
    assert host.main == host.first


@pytest.mark.parametrize(
    ("make", "problem"),
    [
        (lambda path: None, "does not exist"),
        (os.mkdir, "is not a file"),
        (os.mkfifo, "is not a file"),
        (lambda path: path.touch(), "is not a private key"),
        (lambda path: new_key(path).with_suffix(".pub").replace(path), "is not a private key"),
        (lambda path: path.write_bytes(new_key(path).read_bytes()[:200]), "is not a private key"),
        (lambda path: new_key(path, "-N", "secret", "-a", "1"), "passphrase"),
        (lambda path: new_key(path, "-N", "secret", "-t", "ecdsa", "-m", "PEM"), "passphrase"),
        (lambda path: new_key(path, "-t", "rsa", "-b", "1024"), "at least 2048 bits"),
    ],
)
def test_a_key_that_cannot_sign_is_refused(tmp_path, make, problem):
    make(path := tmp_path / "key")
    with pytest.raises(TollgateError, match=f"repo.signing_key is {path}, which .*{problem}.*ssh-keygen"):
        Signer(str(path))


def test_the_key_is_found_from_the_configuration_and_hidden_from_jobs(tmp_path):
    (file := tmp_path / "tollgate.toml").write_text(
        'repo = {url = "a:b", signing_key = "keys/gate"}\njobs = [{command = "x"}]'
    )
    assert tmp_path / "keys/gate" in gate_paths(file, load_config(file))


def test_a_key_that_is_given_in_place_of_its_path_is_not_repeated(tmp_path):
    text = new_key(tmp_path / "key").read_text()
    (file := tmp_path / "tollgate.toml").write_text(f'[repo]\nurl = "a:b"\nsigning_key = """{text}"""')
    with pytest.raises(TollgateError, match="the path of an SSH private key") as refusal:
        load_config(file)
    assert text.split("\n")[2] not in str(refusal.value)
