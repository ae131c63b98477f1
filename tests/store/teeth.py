"""The store's safety checks: each as its code, and what stands there without it.

`python -m tests.store.teeth` removes each in turn, as `tests.simulation.teeth` does for the core.
"""

from tests.simulation import teeth
from tests.simulation.safety_checks import Check

LISTED = {
    "store/fenced.py": [
        ("a write needs its term", "[_fence(term), *same_store", "[*same_store"),
        ("a write needs the same store", "*same_store, *write.expect", "*write.expect"),
        (
            "a refused write is reported",
            "if not await self._commit(term, write):",
            "if await self._commit(term, write) is None:",
        ),
        ("a live lease stops a campaign", "if live:\n", "if False:\n"),
        ("a campaign needs the term as it was", "expect=list(rows.items())", "expect=[]"),
        ("a campaign needs the lease as it was", "list(rows.items())", "list(rows.items())[:2]"),
        ("a lost campaign is reported", "await self._backend.get([LEASE]) == [lease]", "True"),
        ("an epoch is above the last", "last.epoch if last else 0", "0"),
        ("an epoch is above the origin's", ", above_epoch) + 1", ", 0) + 1"),
        ("resigning ends the term", "put=[(TERM, ended)], ", ""),
        ("a renewal changes the lease", "_seconds, layout.nonce()", '_seconds, ""'),
        ("a changed lease is timed anew", "lease != self._lease_seen[0]", "not self._lease_seen[0]"),
        ("a lease ages only until the question", "asked_at - self", "time.monotonic() - self"),
        (
            "an append needs the log's end",
            "[(HEAD, encode(first_index - 1) if first_index != 1 else None)]",
            "[]",
        ),
        ("only an equal batch counts as a copy", "get([key]) == [batch]", "get([key]) != [None]"),
        ("only a batch of this epoch counts as a copy", "Batch(term.epoch,", "Batch(0,"),
        ("an append fits a row", "        _require_fits(key, batch)\n", ""),
        ("a failure is checked against the term", "(TERM, current) != _fence(term)", "False"),
        ("a failure is checked against the store", "self._identity not in (None, identity)", "False"),
        ("another store is refused", "self._identity not in (None, row)", "False"),
        ("another store's snapshot is refused", "            self._require_same_store(identity)\n", ""),
        ("an archive write needs the serial", "expect=[(SERIAL, self._serial)]", "expect=[]"),
        ("a refused archive write is repeated", "self._serial == serial", "True"),
        (
            "a delete settles earlier writes",
            "await self._write_in_order(term)\n        async for",
            "async for",
        ),
        (
            "a save settles the last one",
            "await self._write_in_order(term)\n            [current]",
            "[current]",
        ),
        ("saves take turns", "async with self._saving:", "if True:"),
        ("a save goes to the other slot", "slot = 1 - decode", "slot = decode"),
        ("a snapshot matches its hash", "await _digest(data) == snapshot.sha256", "True"),
    ],
    "store/layout.py": [
        ("another format is refused", "identity.version != VERSION", "False"),
        ("a half-restored store is refused", "if identity.restoring:", "if False:"),
    ],
    "store/backup.py": [
        ("a half-restored store is not backed up", "layout.require_readable(identity)", "pass"),
        ("a backup replaces no file", "        require_new(path)\n", ""),
        (
            "a restore checks the file first",
            "    for page in _pages(path):\n        summary.count(page)\n",
            "    summary.rows = 1\n",
        ),
        ("data is replaced only on request", "identity and not replace", "False"),
        ("a restore waits out the lease", "    if lease:\n", "    if False:\n"),
        ("a restore needs the lease as it was", "list(zip(keys, seen, strict=True))", "[]"),
        ("a restore's writes are in order", "[(IDENTITY, last)]", "[]"),
        ("a restore ends the backup's term", ".term, ended=True)", ".term)"),
        ("a restore leaves its mark", '(layout.archive_key(RESTORED_KEY), b"1"), ', ""),
    ],
    "store/etcd.py": [
        ("a write is compared", '{"compare": compare, ', "{"),
        ("an absent row is compared", "in write.expect\n", "in write.expect if value\n"),
        ("a refused write is reported", "return reply.succeeded", "return True"),
        ("an error is no answer", "status != 200", "False"),
        ("a dump reads one revision", ', "revision": revision}', "}"),
        ("a check of the fence is a write", "write.put or write.delete", "True"),
        ("a stale answer is refused", "revision < known.get(cluster, 0)", "False"),
    ],
    "store/sqlite.py": [
        ("a dump reads one moment", "await frozen._call(engine.Freeze())", "await frozen.get([])"),
        ("a dump stays with one process", "frozen._may_start = False", "pass"),
    ],
    "store/sqlite_engine.py": [
        ("a write is compared", "!= [value for _, value in expect]", "is None"),
        ("a commit is synced", "synchronous = FULL", "synchronous = NORMAL"),
        ("writers take turns", "fcntl.flock(lock, fcntl.LOCK_EX)", "pass"),
        ("the lock follows links", ".resolve()", ""),
        ("another program's file is refused", "owner != APPLICATION_ID and", "False and"),
        ("a replaced file is refused", "not os.path.samestat(opened, path.stat())", "False"),
    ],
    "store/guard/rules.py": [
        ("an invitation names one start", "me.nonce in other.invitation.nonces", "other.invitation.nonces"),
        ("both others must answer", "    if len(others) < len(now):\n", "    if False:\n"),
        ("rejoining needs both in a quorum", "all(other.quorum for", "any(other.quorum for"),
        ("rejoining needs the same cluster", "other.cluster != me.log.cluster", "False"),
        ("rejoining needs both to know this start", "me.nonce not in other.knows", "False"),
        ("a restart needs all three waiting", 'other.state != "waiting"', "False"),
        ("a restart needs two equal reads", "isinstance(outcome, Start) and", "False and"),
        ("writes are not founded over", "report.holds_writes or report.damaged", "report.damaged"),
        (
            "a damaged disk is not founded over",
            "report.holds_writes or report.damaged",
            "report.holds_writes",
        ),
        ("logs of two clusters are not compared", "len(clusters) > 1", "False"),
        ("a blank log of another cluster is no guest", " and log.cluster in clusters", ""),
        ("the term ranks first", "-log.term, -log.index", "-log.index, -log.term"),
        ("the index ranks next", "-log.term, -log.index", "-log.term, 0"),
        ("only the best log invites", "if best == me.name", "if True"),
        ("founding needs --init on all", "all(report.init", "any(report.init"),
        ("one member founds", "me.name != (first :=", "False and (first :="),
        ("defragmenting needs both others", "len(ready) == 2", "True"),
        ("members defragment in turn", "other.name > me.name", "True"),
    ],
    "store/guard/peers.py": [
        ("a report is from the member asked", "report.name != name", "False"),
        ("a report is in this protocol", "report.protocol == PROTOCOL", "True"),
        ("the barrier commits first", "    await commit()\n    statuses", "    statuses"),
        ("the barrier swaps the leader", 'await members.ask(leader, "/v3', '(leader, "/v3'),
        ("the barrier commits again", "BARRIER_SECONDS)\n    await commit()", "BARRIER_SECONDS)"),
    ],
    "store/guard/member.py": [
        ("rejoining needs the barrier", "await peers.barrier(self._members, self._others)", "pass"),
        (
            "a disk with a log waits too",
            "log_end))\n        invitation = await self._admission()",
            'log_end), state="running")\n        invitation = Invitation()',
        ),
        ("each start has a new nonce", "me.name, nonce=layout.nonce()", "me.name, nonce=me.nonce"),
        ("a damaged disk is reported", "self._publish(damaged=True)", "pass"),
    ],
    "store/guard/tunnel.py": [
        ("a tunnel is for this start", "self._open_as == ours", "True"),
        ("a tunnel is for the other's start", "self.nonces.get(name) == theirs", "True"),
        ("tunnels close with the start", "            self._open_as = None\n", ""),
        ("a tunnel is checked as it opens", "        if not allowed():\n", "        if False:\n"),
        ("what goes out is checked", " and allowed():", ":"),
        ("what comes in is checked", " or not allowed() or", " or"),
    ],
    "store/guard/main.py": [
        ("the port needs the token", 'request.path != "/healthz"', "False"),
        ("a directory has one guard", "    lock_folder(folder)\n", ""),
        ("another member's disk is refused", "if others := ", "if others := set() and "),
    ],
    "store/guard/process.py": [
        ("a faulty etcd is refused", "version < (3, 4, 20) or (3, 5, 0) <= version < (3, 5, 6)", "False"),
    ],
}

if __name__ == "__main__":
    teeth.main(
        obj={Check(file, *check): ["tests/store"] for file, checks in LISTED.items() for check in checks}
    )
