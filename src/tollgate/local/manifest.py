"""`cluster.json`: what a local cluster consists of, and how to reach it."""

from pathlib import Path
from typing import Literal, Self

import msgspec
from msgspec import Struct

from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE

Role = Literal["git", "store", "cell", "coordinator", "worker"]
WORKERS_PER_CELL = 500


class Shape(Struct, frozen=True, kw_only=True):
    coordinators: int = 1
    store: Literal["sqlite", "etcd"] = "sqlite"
    workers: int = 4
    workers_per_machine: int = 4
    # A process never hosts nodes of two machines.
    nodes_per_process: int = 1
    # Unset: one per 500 workers, and a spare as soon as the coordinators have one.
    cells: int | None = None

    @property
    def cell_count(self) -> int:
        if not self.workers:
            return self.cells or 0
        return self.cells or max(-(-self.workers // WORKERS_PER_CELL), min(self.coordinators, 2))


class Node(Struct, kw_only=True):
    name: str
    role: Role
    # This is the id of its latest process. None before the first start.
    pid: int | None = None
    dir: str
    log: str
    url: str | None = None
    machine: str | None = None
    # Worker nodes that share a process have the same `host`: the name of the first. Others have their own.
    host: str
    # When the process began: tells it from a later one with the same pid.
    born: str = ""
    # A digest of the settings that it was started with.
    settings: str = ""


class Manifest(Struct, kw_only=True):
    version: Literal[1] = 1
    api: list[str]
    token: str
    origin: str
    branch: str
    tls_ca: str | None = None
    folder: str
    shape: Shape
    nodes: list[Node]
    # Workers that were replaced or dropped. Each process ends when it has finished its shards.
    draining: list[Node] = []
    # False until the store's members have formed their cluster. Only then may they start with --init.
    formed: bool = False
    # This is true from `down` to the next start. A client need not wait for a failover then.
    stopped: bool = False
    running_gates: tuple[str, ...] = (DEFAULT_GATE,)
    # The repository and branch of each gate that has been under [[gates]]. Its data outlasts its table.
    guarded: dict[str, str] = {}

    @classmethod
    def read(cls, folder: Path) -> Self:
        path = folder / "cluster.json"
        try:
            return msgspec.json.decode(path.read_bytes(), type=cls)
        except FileNotFoundError:
            raise TollgateError(
                f"no cluster in {folder}: make one with `tollgate up --dir {folder}`"
            ) from None
        except msgspec.DecodeError as error:
            raise TollgateError(f"{path}: {error}") from None

    def write(self, folder: Path) -> None:
        write_private(folder / "cluster.json", msgspec.json.format(msgspec.json.encode(self)))


def write_private(path: Path, data: bytes) -> None:
    """Replaces `path` in one step, with a file that only its owner can read."""
    draft = path.with_name(f".{path.name}.new")
    draft.touch(mode=0o600)
    draft.write_bytes(data)
    draft.replace(path)
