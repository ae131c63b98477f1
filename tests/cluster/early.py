"""A pool that is large enough for the short rule, in which a test says when a full proof may end."""

from pathlib import Path

LARGE_POOL = ("--workers", 40, "--nodes-per-process", 20, "--workers-per-machine", 10)


class EarlyJob:
    """It fails with a file named `broken`, or with one named `*.db` during the outage.

    While proofs are held, only three more controls end. That is enough for the short rule, and no more.
    If the outage has ended by their release, then the controls that were held have met it too.
    """

    def __init__(self, folder: Path) -> None:
        self.outage, self._tickets = folder / "outage", folder / "tickets"
        self.outage.touch()
        ticket = " || ".join(f"mkdir {self._tickets}/{number}" for number in range(3))
        self.command = (
            f"sleep 1; if [ -e broken ] || {{ ls *.db && [ -e {self.outage} ]; }}; then exit 1; fi; sleep 1; "
            f'until [ "$TOLLGATE_KIND" != main ] || [ ! -e {self._tickets} ] || {ticket}; '
            "do waited=1; sleep 0.2; done; "
            f'[ -z "$waited" ] || [ -e {self.outage} ]'
        )

    def hold_proofs(self) -> None:
        self._tickets.mkdir()

    def release_proofs(self) -> None:
        self._tickets.rename(self._tickets.with_name("used-tickets"))
