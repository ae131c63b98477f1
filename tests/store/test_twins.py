"""A member is replaced while its old machine still runs. See journal/bugs/new-two-machines-one-member.md."""

import subprocess
import sys

import msgspec
import pytest

from tests.store.rig import NAMES, Links, Trio, config_with, eventually, running
from tollgate.base.config import Cluster
from tollgate.local.ports import reserve_url
from tollgate.store.backend import Write
from tollgate.store.etcd import EtcdBackend, Members


class Resolver(Links):
    """Some callers find the machine "new" under b's name."""

    finds_new: tuple[str, ...] = ()

    async def _carry(self, caller, called, reader, writer):
        is_new = called == "b" and caller in self.finds_new
        await super()._carry(caller, "new" if is_new else called, reader, writer)

    def join(self, one, other):
        self._flowing[one, other].set()
        self._flowing[other, one].set()


def start_new(trio):
    flags = ["--config", trio.folder / "new.toml", "--name", "b", "--dir", trio.folder / "new"]
    trio.guards["new"] = subprocess.Popen([sys.executable, "-m", "tollgate", "store", *flags])


async def write_through(trio, **reachable):
    urls = {name: reachable.get(name) or reserve_url() for name in NAMES}
    backend = EtcdBackend(Members(urls, trio.config.security), NAMES)

    async def write():
        await backend.commit(Write(put=[("".join(reachable).encode(), b"x")]))
        return True

    try:
        await eventually(write)
    finally:
        await backend.close()


async def test_the_old_machine_and_the_new_never_both_make_a_quorum(tmp_path):
    trio = Trio(tmp_path)
    urls = trio.config.cluster.stores | {"new": reserve_url()}
    trio.links = links = Resolver(urls)
    for machine, name in {"a": "a", "b": "b", "c": "c", "new": "b"}.items():
        seen = {other: urls[machine] if other == name else links.via[machine, other] for other in NAMES}
        config = config_with(Cluster(stores=seen), trio.config.security)
        (tmp_path / f"{machine}.toml").write_bytes(msgspec.toml.encode(config))
    async with running(trio):
        links.isolate("b")
        links.finds_new = ("a", "c")
        start_new(trio)
        await write_through(trio, b=urls["new"])
        # A leader would tell the old machine of entries that it lacks, which may crash its etcd.
        lured, other = ("c", "a") if (await trio.reports())["a"].leads else ("a", "c")
        links.isolate(lured)
        links.finds_new = (other,)
        await write_through(trio, b=urls["new"], **{other: urls[other]})
        await trio.says(lured, "no quorum")
        links.join(lured, "b")
        with pytest.raises(TimeoutError):
            await write_through(trio, b=urls["b"])
