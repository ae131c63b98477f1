"""What a worker needs to know to fetch a build's tree."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from msgspec import Struct

from tollgate.base.config import Checkout

# Takes a cell's URL.
Fetch = Callable[[str], Awaitable[None]]


class Ticket(Struct, frozen=True, omit_defaults=True, gc=False):
    """`tree` and `bases` are complete in a cache with the tree `root` and `length` bytes of `stream`."""

    tree: str
    root: str
    stream: str
    length: int
    # The commit that the job compares the tree with, and knows as `branch`.
    base: str
    branch: str = "main"
    planned_at: float = 0.0
    checkout: Checkout = Checkout()
    # These are needed too. Each holds large files that the stream leaves out.
    parcels: tuple[str, ...] = ()
    # The build's, which its job is told.
    kind: str = "chain"
    # If the gate made `base`: its one parent, a real commit of the branch.
    true_base: str = ""
    # Other names by which a job may know `branch`.
    aliases: tuple[str, ...] = ()
    # The worker gives the job a base against which every file shows, made from `base`.
    every_file: bool = False
    # No leader has `stream`, which only names the packs of this tree.
    is_alone: bool = False
    # The build only shows whether a suspect's tests pass without it, and lands nothing.
    is_control: bool = False

    @property
    def bases(self) -> tuple[str, ...]:
        """The last is a real commit of the branch."""
        return (self.base, self.true_base) if self.true_base else (self.base,)


class Supply(NamedTuple):
    """A ticket, and the way to fetch whatever else its checkout turns out to need."""

    ticket: Ticket
    # Calls a fetch with the worker's cell, and again if the worker moves to another.
    through_cell: Callable[[Fetch], Awaitable[None]]
