"""`tollgate store`, as an operator uses it."""

import asyncio
import gzip
import json
import os
import subprocess
import sys

import aiohttp
import msgspec
import psutil
import pytest
import trustme

from tests.store.rig import NAMES, Trio, Writer, eventually, lead, read_all, running
from tollgate.base.errors import TollgateError
from tollgate.runtime.tokens import Tokens
from tollgate.store import backup
from tollgate.store.connect import open_backend
from tollgate.store.interface import RESTORED_KEY, Deposed, RestoreMark, StoreUnavailable

MARK = msgspec.json.encode(RestoreMark(last_index=2, last_epoch=1))


async def command(*arguments, **environment) -> subprocess.CompletedProcess:
    words = [sys.executable, "-m", "tollgate", "store", *map(str, arguments)]
    options = {"capture_output": True, "text": True, "env": os.environ | environment, "timeout": 120}
    return await asyncio.to_thread(subprocess.run, words, **options)


async def succeeds(*arguments) -> str:
    done = await command(*arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout


async def refused(*arguments, **environment) -> str:
    done = await command(*arguments, **environment)
    assert done.returncode == 1
    assert "Traceback" not in done.stderr
    return done.stderr.splitlines()[-1]


@pytest.fixture
def sqlite_file(sqlite, tmp_path):
    (path := tmp_path / "sqlite.toml").write_bytes(msgspec.toml.encode(sqlite))
    return path


async def fill(store):
    term = await lead(store)
    await store.append(term, 1, [b"one", b"two"])
    await store.put(term, {f"row/{number}": b"%d" % number for number in range(1000)})
    await store.save_snapshot(term, b"state" * 300_000)
    return term


async def assert_restored(store, old_term):
    assert await read_all(store) == [b"one", b"two"]
    assert await store.get(["row/999", "later", RESTORED_KEY]) == [b"999", None, MARK]
    assert await store.load_snapshot() == b"state" * 300_000
    term = await store.campaign("next", "url")
    assert term.epoch > old_term.epoch
    await store.append(term, 3, [b"three"])


async def test_backups_move_a_store_from_sqlite_to_etcd_and_back(
    sqlite, sqlite_file, trio, connect, tmp_path
):
    first, second, old = tmp_path / "first", tmp_path / "second", await connect(sqlite)
    term = await fill(old)
    assert "through record 2" in await succeeds("backup", first, "--config", sqlite_file)
    assert first.stat().st_mode & 0o077 == 0
    await old.put(term, {"later": b"not in the backup"})
    await succeeds("restore", first, "--config", trio.config_file)
    assert (
        json.loads(await succeeds("backup", second, "--config", trio.config_file, "--json"))["last_index"]
        == 2
    )
    await assert_restored(await connect(trio.config), term)

    assert "add --replace" in await refused("restore", second, "--config", sqlite_file)
    await succeeds("restore", second, "--config", sqlite_file, "--replace")
    with pytest.raises(Deposed):
        await old.append(term, 3, [b"from before the restore"])
    with pytest.raises(StoreUnavailable, match="restart this coordinator"):
        await old.campaign("old", "url")
    await assert_restored(await connect(sqlite), term)


async def test_the_last_disk_is_salvaged_into_a_new_cluster(trio, connect, tmp_path):
    survivor, saved = await trio.ready(), tmp_path / "saved"
    store = await connect(trio.config)
    term = await fill(store)
    await store.renew(term)
    salvage = ("backup", saved, "--config", trio.config_file, "--from-dir", tmp_path / survivor)
    assert "is running in" in await refused(*salvage)
    await trio.kill(*NAMES)
    await succeeds(*salvage)
    trio.keep_disk(survivor)
    for name in NAMES:
        trio.wipe(name)
    trio.start(*NAMES, init=False)
    await trio.says("a", "start all three with --init")
    await trio.kill(*NAMES)
    trio.start(*NAMES)
    await trio.ready()
    await succeeds("restore", saved, "--config", trio.config_file)
    await assert_restored(await connect(trio.config), term)

    await trio.kill(survivor)
    trio.put_back_disk(survivor)
    trio.start(survivor)
    await trio.says(survivor, "from another cluster")


async def test_a_bad_backup_or_a_live_leader_stops_a_restore(sqlite, sqlite_file, connect, tmp_path):
    path, bad, store = tmp_path / "backup", tmp_path / "bad", await connect(sqlite)
    assert "the store is empty" in await refused("backup", path, "--config", sqlite_file)
    term = await fill(store)
    await succeeds("backup", path, "--config", sqlite_file)
    assert "exists" in await refused("backup", path, "--config", sqlite_file)
    whole = path.read_bytes()
    for data in (whole[:-5], whole[:900] + b"!!" + whole[902:], b"text", b"", gzip.compress(b"other")):
        bad.write_bytes(data)
        assert "not a store backup" in await refused("restore", bad, "--config", sqlite_file, "--replace")
    await store.renew(term)
    restoring = asyncio.create_task(refused("restore", path, "--config", sqlite_file, "--replace"))
    while not restoring.done():
        await store.renew(term)
    assert "stop it first" in restoring.result()
    assert await store.get(["row/1", RESTORED_KEY]) == [b"1", None]


@pytest.mark.parametrize(
    "lost", [b"m/identity", b"m/head", b"l/" + b"2".zfill(20), b"l/" + b"3".zfill(20), b"s/0/00000001"]
)
async def test_a_backup_that_lacks_a_row_is_refused(sqlite, connect, tmp_path, lost):
    store, path, backend = await connect(sqlite), tmp_path / "backup", await open_backend(sqlite)
    term = await lead(store)
    for index in range(1, 4):
        await store.append(term, index, [b"a record"])
    await store.save_snapshot(term, b"state" * 300_000)
    rows = [row async for page in backend.dump() for row in page]
    await backend.close()

    def write(rows):
        page = msgspec.msgpack.encode(rows)
        path.write_bytes(gzip.compress(backup.FIRST_LINE + len(page).to_bytes(8) + page))

    write([*rows, (b"s/0/00000099", b"of a save that was cut short")])
    assert backup.Contents(path).summary.last_index == 3
    write([row for row in rows if row[0] != lost])
    with pytest.raises(TollgateError, match="damaged or incomplete"):
        backup.Contents(path)


async def test_a_length_that_damage_has_made_zero_is_not_the_end_of_a_backup(sqlite, connect, tmp_path):
    path, backend = tmp_path / "backup", await open_backend(sqlite)
    await fill(await connect(sqlite))
    await backup.back_up(backend, path, print)
    await backend.close()
    path.write_bytes(gzip.compress(gzip.decompress(path.read_bytes()) + bytes(8) + b"more rows"))
    with pytest.raises(TollgateError, match="damaged"):
        backup.Contents(path)


async def test_a_restore_that_was_cut_short_blocks_coordinators_until_it_is_repeated(
    sqlite, connect, tmp_path
):
    def interrupt(text):
        if text.startswith("writing"):
            raise InterruptedError

    term, path, backend = await fill(await connect(sqlite)), tmp_path / "backup", await open_backend(sqlite)
    await backup.back_up(backend, path, print)
    with pytest.raises(InterruptedError):
        await backup.restore(backend, backup.Contents(path), True, interrupt)
    store = await connect(sqlite)
    with pytest.raises(StoreUnavailable, match="restore has not finished"):
        await store.campaign("early", "url")
    await backup.restore(backend, backup.Contents(path), False, print)
    await backend.close()
    await assert_restored(store, term)


async def test_status_says_what_each_member_is_doing(trio, sqlite_file, connect):
    await fill(await connect(trio.config))
    status = json.loads(await succeeds("status", "--config", trio.config_file, "--json"))
    assert (status["last_index"], status["last_term"]["name"], len(status["members"])) == (2, "first", 3)
    await trio.kill("a", "b")
    await trio.says("c", "no quorum")
    done = await command("status", "--config", trio.config_file)
    assert done.returncode == 1
    assert done.stdout.count("can't be reached") == 2
    assert "does not exist" in (await command("status", "--config", sqlite_file)).stdout


async def test_a_member_refuses_settings_that_would_do_harm(trio, tmp_path):
    def member(name, folder):
        return "--config", trio.config_file, "--name", name, "--dir", tmp_path / folder

    assert "lists: a, b, c" in await refused(*member("d", "d"))
    assert "is running in" in await refused(*member("a", "a"))
    assert "can't listen" in await refused(*member("a", "shared/a"))
    (tmp_path / "usual").mkdir()
    assert (tmp_path / "shared").stat().st_mode == (tmp_path / "usual").stat().st_mode
    assert "can't find no-etcd" in await refused(*member("a", "a"), TOLLGATE_ETCD="no-etcd")
    for version in ("3.4.16", "3.5.2"):
        (faulty := tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
        faulty.chmod(0o755)
        assert f"{version}, and the store needs" in await refused(
            *member("a", "a"), TOLLGATE_ETCD=str(faulty)
        )
    await trio.kill("a", "b")
    assert "is the directory of a" in await refused(*member("b", "a"))


async def test_only_the_cluster_token_reaches_a_member(trio):
    url, worker = trio.config.cluster.stores["a"], Tokens(trio.config.security.tokens_dir).header("worker")
    async with aiohttp.ClientSession(url) as session:
        for method, path in (("POST", "/v3/kv/range"), ("POST", "/guard/report"), ("GET", "/guard/tunnel")):
            assert (await session.request(method, path)).status == 401
            assert (await session.request(method, path, headers=worker)).status == 403
        assert (await session.get("/healthz")).status == 200
    [etcd] = trio.etcds("a")
    assert etcd.net_connections("inet") == []
    assert (trio.folder / "a").stat().st_mode & 0o077 == 0
    listening = [c for c in psutil.Process(trio.guards["a"].pid).net_connections() if c.status == "LISTEN"]
    assert len(listening) == 1


async def test_members_and_clients_speak_tls(tmp_path, connect):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(ca := str(tmp_path / "ca.pem"))
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(
        pem := str(tmp_path / "pem")
    )
    async with running(Trio(tmp_path, tls={"tls_ca": ca, "tls_cert": pem, "tls_key": pem})) as trio:
        store = await connect(trio.config)
        writer = Writer(store, await lead(store))
        await writer.write(3)
        await writer.check()
        trustme.CA().cert_pem.write_to_path(ca)
        with pytest.raises(StoreUnavailable, match="TLS failed"):
            await (await connect(trio.config)).leader()


async def test_a_store_that_fills_its_quota_with_history_frees_it_unaided(tmp_path, connect):
    async with running(Trio(tmp_path, store_quota_mib=16)) as trio:
        store = await connect(trio.config)
        term = await lead(store)
        for _ in range(40):
            data = os.urandom(2**20)

            async def saved(data=data):
                await store.save_snapshot(term, data)
                return await store.load_snapshot() == data

            assert await eventually(saved)
        assert "defragmenting" in (tmp_path / "a.log").read_text()


async def test_history_is_freed_again_when_the_data_alone_nearly_fills_the_quota(tmp_path, connect):
    async with running(Trio(tmp_path, store_quota_mib=64)) as trio:
        store = await connect(trio.config)
        term = await lead(store)

        async def put(key):
            await store.put(term, {key: bytes(2**20)})
            return True

        for key in [*map(str, range(52)), *["rewritten"] * 30]:
            assert await eventually(lambda key=key: put(key), 30)
