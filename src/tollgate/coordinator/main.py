"""The coordinator process."""

import contextlib
import gc
import itertools
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NoReturn

import structlog
from aiohttp import web
from threadpoolctl import threadpool_limits  # type: ignore[import-untyped]

from tollgate.base.config import Config
from tollgate.base.errors import NotFound
from tollgate.base.gates import GATE_ROUTE
from tollgate.base.wording import every_file_notice
from tollgate.coordinator.http.server import Api
from tollgate.coordinator.landing.takeover import REFUSED_KEY
from tollgate.coordinator.leadership.context import CoordinatorContext
from tollgate.coordinator.leadership.election import Election
from tollgate.coordinator.leadership.lease import LeaseHelper
from tollgate.coordinator.leadership.metrics import Metrics
from tollgate.coordinator.storage.moved_rows import MovedRows
from tollgate.dashboard.routes import errors_as_pages
from tollgate.forge.registry import git_credentials
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.archive_ref import ArchiveRef
from tollgate.runtime.disk_watch import DiskWatch
from tollgate.runtime.idleness import Idleness, rest
from tollgate.runtime.net import client_session, gate_in, serve, serve_locally
from tollgate.runtime.start_slots import StartSlots
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import WEBHOOK_SECRET, Tokens
from tollgate.store.connect import open_store
from tollgate.store.interface import RESTORED_KEY, StoreReplaced

log = structlog.get_logger()

# It collects at every so many looks. It does at each while objects pile up, as when a snapshot is read.
LOOKS_A_SECOND, COLLECT_EVERY, MOST_YOUNG_COLLECTIONS = 10, 5, 2
# Between full collections, and the same while it leads with more than a short queue.
FULL_SECONDS, BUSY_FULL_SECONDS, SHORT_QUEUE = 600, 6 * 3600, 1000
NEVER = 2**30


async def run_coordinator(
    config: Config,
    name: str,
    folder: Path,
    socket_file: str | None = None,
    gates_on_workers: Callable[[], list[str]] = list,
    batcher: str | None = None,
    shared_folder: Path | None = None,
) -> None:
    """One of several gates listens on a `socket_file`, behind `installation/front.py`."""
    await (places := StartSlots(shared_folder)).enter()
    # The policy's arrays are small, so more threads would only spin.
    threadpool_limits(1)
    if config.undeclared:
        log.warning(every_file_notice(config.undeclared))
    tokens = Tokens(config.security.tokens_dir)
    tokens.own("cluster")
    if config.webhooks:
        tokens.own(WEBHOOK_SECRET)
    async with contextlib.AsyncExitStack() as stack:
        session = await stack.enter_async_context(client_session(config.security.tls_ca))
        mirror = Mirror(folder / "mirror", config.repo, git_credentials(config))
        moved = MovedRows(ArchiveRef(folder / "archive.git", mirror))
        stack.push_async_callback(moved.close)
        store = await open_store(config, moved.read, batcher)
        stack.push_async_callback(store.close)
        merger = Merger(mirror)
        disk = DiskWatch(folder)
        context = CoordinatorContext(
            config, folder, tokens, session, store, mirror, merger, Metrics(), disk, moved, gates_on_workers
        )
        election = Election(context, name, places)
        if config.tenant:
            Idleness(election.may_rest).govern()
        # Listen first: a second copy of this coordinator stops here, before it touches the mirror.
        url = config.cluster.coordinators[name]
        app = Api(context, election).app
        refuse = partial(errors_as_pages, handler=_no_other_gate, link="/", label="Go to the queue.")
        app.router.add_route("*", GATE_ROUTE + "/{tail:.*}", refuse)
        await stack.enter_async_context(
            serve_locally(app, socket_file) if socket_file else serve(app, url, config.security)
        )
        await mirror.open()
        stack.push_async_callback(mirror.close)
        stack.push_async_callback(merger.close)
        lease_helper = LeaseHelper(config, election.last_renewal)
        try:
            keep_archive = moved.keep(store, (RESTORED_KEY, REFUSED_KEY), may_push=not config.repo.dry_run)
            await race(
                election.run(), disk.run(), lease_helper.run(), keep_archive, _collect_garbage(election)
            )
        except StoreReplaced:
            log.warning("the store was restored, so this gate's process starts again")


async def _no_other_gate(request: web.Request) -> NoReturn:
    raise NotFound(f"there is no gate named {gate_in(request)}: this coordinator has no [[gates]]")


async def _collect_garbage(election: Election) -> None:
    """Only among new objects: with thousands queued, a full collection stops the loop, and finds little."""
    gc.set_threshold(*gc.get_threshold()[:2], NEVER)
    terms_freed = 0
    gc.freeze()
    for looks in itertools.count(1):
        await rest(1 / LOOKS_A_SECOND)
        is_busy = election.leader and len(election.leader.engine.state.queue) > SHORT_QUEUE
        fully_every = LOOKS_A_SECOND * (BUSY_FULL_SECONDS if is_busy else FULL_SECONDS)
        # An ended term leaves its whole state behind, in cycles.
        if terms_freed < election.terms_ended or not looks % fully_every:
            terms_freed = election.terms_ended
            gc.unfreeze()
        elif looks % COLLECT_EVERY and gc.get_count()[2] <= MOST_YOUNG_COLLECTIONS:
            continue
        gc.collect()
        gc.freeze()
