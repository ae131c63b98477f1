"""`check` and `store` agree about an etcd."""

import pytest

from tollgate.base.config import Cluster, Config, Job, Repo
from tollgate.base.errors import TollgateError
from tollgate.local.preflight import check_store

MEMBERS = {f"store-{number}": f"http://127.0.0.1:{7420 + number}" for number in (1, 2, 3)}
CONFIG = Config(repo=Repo(url="origin"), jobs=(Job(command="true"),), cluster=Cluster(stores=MEMBERS))


@pytest.fixture
def install(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.delenv("TOLLGATE_ETCD", raising=False)

    def install_etcd(version):
        (tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        (tmp_path / "etcd").chmod(0o755)

    return install_etcd


async def test_a_members_host_needs_an_etcd_of_a_sound_release(install):
    with pytest.raises(TollgateError, match="can't find etcd"):
        await check_store(CONFIG)
    install("3.5.2")
    with pytest.raises(TollgateError, match="the store needs"):
        await check_store(CONFIG)
    install("3.5.16")
    assert "accepts" in await check_store(CONFIG)
