"""The safety checks of the pool, the cell, the worker and the cache."""

from tests.mutations.mutation import Mutation

SCHEDULER = "tests/pool/test_scheduler.py"
RECONCILER = "tests/pool/test_reconciler.py"
LABELS = "tests/pool/test_labels.py"
LOST_SHARDS = "tests/stories/test_lost_shards.py"
HANDOVER = "tests/pool/test_handover.py"
HEALTH = "tests/pool/test_health.py"
DIAGNOSIS = "tests/pool/test_diagnosis.py"

# A file, the tests that answer for it, and its checks as (name, code, what stands there without it).
LISTED = [
    (
        "core/gate.py",
        LOST_SHARDS,
        (
            "only a job that allows it has a shard moved",
            " or shard not in self.job_sets.of(build.job).movable_shards",
            "",
        ),
    ),
    (
        "core/losses/lost_builds.py",
        LOST_SHARDS,
        ("a proof's shards stay together", ' or (build.kind, build.purpose) != ("chain", "queue")', ""),
        ("an ended build has no shard moved", 'build.state != "running" or ', ""),
        ("a move hides no symptom", "if build.symptoms or build.failure:", "if False:"),
        ("an ended shard stays", "shard not in running or ", ""),
        ("a shard moves once", "lost.shard == shard for", "False for"),
        ("it moves to another worker", "build.seat(each).worker == seat.worker", "False"),
        ("a build outlives one machine", "build.died_on <= {machine} and ", ""),
        ("and so does a tree", " and not any(each.died_on for each in others)", ""),
    ),
    (
        "pool/scheduler.py",
        f"{SCHEDULER} {LABELS}",
        (
            "a placed build is not queued again",
            "if dispatch.build not in self.reconciler.placements.by_build:",
            "if True:",
        ),
        ("a waiting build keeps its machines", "withheld = withheld.union(choice.kept)", "pass"),
        (
            "a released build leaves the queue",
            "self._queued.pop(build, None)\n        self._oversized",
            "self._oversized",
        ),
    ),
    (
        "pool/choice.py",
        f"tests/pool/test_choice.py {SCHEDULER} {HEALTH}",
        ("a retry avoids its machines", "{*dispatch.avoid, *doubtful,", "{*doubtful,"),
        ("copies run on different machines", "(sick | used, sick)", "(sick,)"),
        ("a second copy waits for another machine", "return free < count <= live and", "return False and"),
        (
            "a machine that can't be tried holds no other back",
            " if any(stock.free_in(stock.buckets_of(name)))][:1]",
            "][:1]",
        ),
    ),
    (
        "pool/stock.py",
        LABELS,
        ("a shard gets only a worker that can run it", " if needs <= subpool.labels]", "]"),
        ("no worker gets two shards of a build", " if worker not in self.withheld)", ")"),
    ),
    (
        "pool/placement.py",
        RECONCILER,
        ("a shard ends once", "shard not in self.ended and ", ""),
        ("a lost build has no result", " and self.stage is not Stage.LOST", ""),
        (
            "a late acknowledgement frees no later build",
            "self.by_worker.get(name) == (placement, shard)",
            "name in self.by_worker",
        ),
    ),
    (
        "pool/reconciler.py",
        HANDOVER,
        ("a successor's builds are spared", "if held.epoch > self._epoch:", "if False:"),
    ),
    (
        "pool/reconciler.py",
        f"{RECONCILER} {HANDOVER} tests/pool/test_lost_shards.py",
        (
            "a result is for the wanted build",
            "(held.build, held.shard) == (wanted[0].build, wanted[1])",
            "held.shard == wanted[1]",
        ),
        (
            "a result is for the wanted shard",
            "(held.build, held.shard) == (wanted[0].build, wanted[1])",
            "held.build == wanted[0].build",
        ),
        ("a stored result is not awaited", ", ended=ended,", ","),
        (
            "a result waits for the store",
            "self._results.append((placement, shard))",
            "self._to_compare += self.placements.vacate([(placement, shard)])",
        ),
        ("an error loses the build", "self._note_loss(placement, held, outcome)", "return"),
        (
            "a start needs every shard",
            "if not placement.unseen:\n                self._start(",
            "if True:\n                self._start(",
        ),
        (
            "a refused placement is stopped",
            "seats.values())):\n            self._unseat(placement)\n",
            "seats.values())):\n",
        ),
        (
            "an unwanted shard is stopped",
            "self._send(cell, name, Stop(build=held.build, gate=held.gate))",
            "pass",
        ),
        ("each offer is a new run", "offer=next(self._offers)", "offer=1"),
        ("a worker without its shard loses the build", "if shard not in placement.unseen or", "if False or"),
        ("a worker that gave notice blames nothing", "if shard not in placement.leaving:", "if True:"),
        ("nor does its abort", "elif shard in placement.leaving:", "elif False:"),
        ("a leaving worker gets no shard", " or is_leaving or ", " or "),
        ("a stand-in takes one shard", "self.roster.mark(worker, busy=True)", "pass"),
        (
            "the core decides a move",
            "if not self._listener.move_shard(",
            "if False and self._listener.move_shard(",
        ),
        ("a holder is busy", "held is not None or wanted", "wanted"),
        ("a worker with a Start on its way is busy", "= worker.awaited or ", "= "),
        ("a wanted worker is busy", " or wanted is not None)", ")"),
        ("only its own cell detaches a worker", "if worker.cell != cell:", "if False:"),
        (
            "an ended shard can't be lost, and a build is lost once",
            "if placement is None or not placement.awaits(shard):",
            "if placement is None:",
        ),
        ("a missing shard loses its build once", "if wanted and wanted[0].awaits(wanted[1]):", "if wanted:"),
        (
            "a blind leader loses no unseen build",
            "  if blind and placement.stage is Stage.STARTED:",
            "  if False:",
        ),
        (
            "a blind leader loses no absent worker's build",
            "elif blind and placement.stage is Stage.STARTED:",
            "elif False:",
        ),
    ),
    (
        "pool/roster.py",
        f"{RECONCILER} tests/pool/test_choice.py {HEALTH} {LABELS}",
        (
            "an old report is ignored",
            "report.serial < worker.report.serial if same_boot",
            "False if same_boot",
        ),
        ("a namesake on another cell waits", " or worker.cell not in (None, cell)", ""),
        ("a namesake waits for a worker that moves", "worker.is_moving or ", ""),
        ("a detached worker is not free", "if busy or worker.cell is None:", "if busy:"),
        ("a drained machine gets nothing", "machine.name not in self._drained and ", ""),
        ("the last machine with a label stays", " and limit.shortage:", " and False:"),
        ("three quarters stay in service", "return room and ", "return "),
        ("enough workers stay in service", " and self.live - machine.counted_live >= least_workers", ""),
        (
            "a machine that is gone is not sick",
            "self._sick.items() if machine.workers]",
            "self._sick.items()]",
        ),
    ),
    (
        "pool/machine_health.py",
        f"{HEALTH} {DIAGNOSIS}",
        ("a build blames once", "        self.ended(build)\n", ""),
        ("only a proven machine is taken out", "sickness.proven and not", "not"),
    ),
    (
        "pool/diagnosis.py",
        f"{HEALTH} {DIAGNOSIS}",
        (
            "builds that share an untried change count once",
            "counted.isdisjoint(untried := changes - cleared or changes)",
            "(untried := changes)",
        ),
        ("an outage is ruled out", "if _outage_explains(streak, elsewhere, reading):", "if False:"),
        ("one change is ruled out", "if self._one_change_explains(streak, rate, bad, good):", "if False:"),
        (
            "only passes prove a machine bad",
            " and not self._one_change_explains(streak, rate, bad, passed)",
            "",
        ),
        ("a server's outage takes no machine out", 'last.failure != "server" and ', ""),
    ),
    (
        "pool/pool.py",
        "tests/pool",
        ("a result is stored before it is acknowledged", "await self._listener.stored()", "pass"),
        ("a new leader hears the cells first", "if not self._unheard_cells and counts", "if counts"),
    ),
    (
        "cell/gates.py",
        "tests/cell tests/pool",
        ("an old leader is refused", "if epoch < self.epoch and", "if False and"),
    ),
    (
        "core/pausing/pauses.py",
        "tests/stories/test_sealing_choice.py",
        ("an upgraded gate waits for `sealed`", "self._state.awaits_sealing_choice and", "False and"),
    ),
    (
        "core/outcomes.py",
        RECONCILER,
        ("a result names the worker's tree", "**asdict(self)", '**asdict(self) | {"tree": "a" * 40}'),
    ),
    (
        "core/losses/outside_losses.py",
        "tests/stories/test_outside_losses.py",
        (
            "only quick losses of main excuse a change",
            "lost_builds.are_beyond_chance(state, deaths, ledger.now)",
            "deaths",
        ),
    ),
    (
        "core/progress/giving_way.py",
        "tests/stories/test_giving_way.py",
        ("the foremost build moves only once", "not has_moved and ", ""),
    ),
    (
        "pool/hosts.py",
        "tests/pool/test_hosts.py",
        ("a host has one seat", "return {worker for line in lines for worker in line}", "return set()"),
        ("a host that is had gets no job", "self._holders.add(worker)", "pass"),
    ),
    (
        "protocol/connection.py",
        "tests/pool/test_protocol.py",
        ("a cell of another protocol is refused", "require_protocol(cell, welcome.protocol, own)", "pass"),
    ),
    (
        "cell/hub.py",
        "tests/cell tests/pool",
        (
            "a worker needs its token",
            'self._tokens.require(request.headers.get("Authorization"), "worker")',
            "pass",
        ),
        (
            "a leader needs its token",
            'self._tokens.require(request.headers.get("Authorization"), "cluster")',
            "pass",
        ),
        ("a machine of another protocol is refused", "return await _refuse_aloud(request, why)", "pass"),
        ("so is a leader", "return refusal", "pass"),
        (
            "a link speaks only for its own workers",
            "if gone.worker in attachment.workers:",
            "if gone.worker in self._workers:",
        ),
        ("a replaced link's end is no news", "known.attachment.workers.remove(worker)", "pass"),
        ("a name has one machine", "if known.report.boot != report.boot:", "if False:"),
        ("a given-up link takes no worker back", "report.serial < known.report.serial", "False"),
        ("a machine reports as itself", "elif news.machine != query.machine:", "elif False:"),
        ("a revoked worker is dropped", 'self._tokens.require(authorization, "worker")', "pass"),
        (
            "a revoked leader is dropped",
            'self._tokens.require(leader.authorization, "cluster")',
            "pass",
        ),
    ),
    (
        "worker/node.py",
        "tests/worker/test_node.py tests/pool",
        ("a worker holds one shard", "if self._held is None and not", "if not"),
        (
            "a Stop is for the held build",
            " and (self._held.gate, self._held.build) == (command.gate, command.build)",
            "",
        ),
        (
            "a worker is free once its job is gone",
            "            else:\n                self._hold(None)",
            "            self._hold(None)",
        ),
        ("a worker says that it is leaving", "leaving=self._leaving.is_set(),", ""),
        ("a shutdown gives no result", 'raise MachineFault("it was shut down")', "pass"),
        ("a signalled job waits for notice", "NOTICE_SECONDS - wait", "0"),
        ("so does a long job's pass", "PASS_SHARE * seconds_run", "0"),
        ("and that of a job that catches SIGTERM", "elif shard.catches_sigterm:", "elif False:"),
        ("a signalled job never passes", "shard.was_signalled if has_passed else ", ""),
        ("a result is kept until the Stop", "self._held if settled and not self._stopped else None", "None"),
    ),
    (
        "worker/shard.py",
        "tests/worker/test_node.py tests/pool",
        ("the checkout has the build's tree", "if tree != assignment.tree:", "if False:"),
        ("a job has a timeout", "asyncio.timeout(watchdog.fixed_limit)", "asyncio.timeout(None)"),
        ("a checkout has a timeout", "asyncio.timeout(start.prepare_seconds)", "asyncio.timeout(None)"),
    ),
    (
        "worker/link/machine_link.py",
        "tests/pool",
        ("a job ends with its lease", "self.lease_seconds, self._interrupt)", "self.lease_seconds, int)"),
        ("a frozen switchboard is no cell", "while self._missed_beats <= SILENT_BEATS:", "while True:"),
        ("a namesake does not hurry to another cell", "if cell != session.cell and", "if False and"),
    ),
    (
        "worker/link/switchboard.py",
        "tests/pool/test_machines.py",
        ("a frozen node is given up", "if process.unanswered_beats >= SILENT_BEATS:", "if False:"),
        ("so is an idle one", " or self._beats % IDLE_BEATS == 0", ""),
    ),
    (
        "worker/shell/runner.py",
        "tests/worker/test_shell.py",
        (
            "an interrupted job has no verdict",
            "outcome in (reaper.PASSED, reaper.FAILED, reaper.SIGNALLED) or was_stopped",
            "outcome or was_stopped",
        ),
        (
            "a dead reaper's job is killed",
            "if not (outcome := await job.end(KILL_SECONDS)):",
            "if not (outcome := await job.end(KILL_SECONDS)) and False:",
        ),
        ("an earlier worker's job is killed", "if self._running_flag.exists():", "if False:"),
        ("a running job is flagged", "self._running_flag.touch()", "pass"),
    ),
    (
        "worker/reaper/reaper.py",
        "tests/worker/test_shell.py",
        ("only status 0 passes", "OUTCOMES = {0: PASSED} | {", "OUTCOMES = {0: PASSED, 1: PASSED} | {"),
        ("only the shell's status counts", "if child[0] == job:", "if child[0]:"),
        ("orphans come to the reaper", "PR_SET_CHILD_SUBREAPER, 1,", "PR_SET_CHILD_SUBREAPER, 0,"),
        ("a silent worker's job is killed", " or time.monotonic() >= self._deadline", ""),
        ("a stopped job gets SIGTERM", "signal_groups(groups, signal.SIGTERM)", "pass"),
        ("and its sandbox waits for it", "signal_groups([job], LINGER)", "{job}"),
        ("a live worker's job is not", "if message in (ALIVE, RUN):", "if False:"),
        (
            "a dead worker's job is killed",
            "if not message:\n            raise SystemExit",
            "if not message:\n            os._exit(0)",
        ),
    ),
    (
        "worker/checkout/clean.py",
        "tests/worker/test_checkout.py",
        (
            "a changed directory is listed",
            "if folder.stamp != (found.st_ino, found.st_ctime_ns):",
            "if not folder.stamp:",
        ),
        ("a touched file goes", " or self._was_touched(entry, path)", ""),
        ("a stray goes", " or entry.name not in files", ""),
        ("a link is no directory", "entry.is_dir(follow_symlinks=False)", "entry.is_dir()"),
        ("a directory's mode is restored", "os.fchmod(descriptor, self.mode)", "pass"),
    ),
    (
        "worker/cache/folder.py",
        "tests/packs",
        (
            "a small pack has its checksum",
            "Pack(idx, check(await frames.readexactly(pack_size)))",
            "Pack(idx, await frames.readexactly(pack_size))",
        ),
        (
            "a large pack has its checksum",
            "if await frames.readexactly(DIGEST_BYTES) != digest.digest():",
            "if not await frames.readexactly(DIGEST_BYTES):",
        ),
        ("a frame has this version", "version != VERSION or ", ""),
        (
            "no object is joined twice",
            "seen.isdisjoint(ids := object_ids(pack.idx))",
            "ids := object_ids(pack.idx)",
        ),
    ),
    (
        "worker/cache/cache.py",
        "tests/packs",
        ("a ticket needs its root", "return ticket.root in holdings.roots and holdings", "return holdings"),
        ("a ticket needs its parcels", " and has_parcels", ""),
        (
            "a ticket needs its length",
            "holdings.streams.get(ticket.stream, 0) >= ticket.length",
            "ticket.stream in holdings.streams",
        ),
    ),
    (
        "worker/cache/repository.py",
        "tests/packs",
        (
            "damage empties the cache once",
            "if generation in (None, self._read().generation):",
            "if True:",
        ),
    ),
]

MUTATIONS = {Mutation(file, *check): suites.split() for file, suites, *checks in LISTED for check in checks}
