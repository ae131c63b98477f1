"""What every client of a forge needs: whom to trust for its certificate, and the time on its clock."""

import ssl
import time
from collections.abc import Mapping
from email.utils import parsedate_to_datetime

from tollgate.base.config import Security


def forge_context(security: Security) -> ssl.SSLContext:
    """A forge's certificate may come from a public authority or from the gate's own."""
    context = ssl.create_default_context()
    if security.tls_ca:
        context.load_verify_locations(security.tls_ca)
    return context


class ForgeClock:
    """The forge's clock, which need not agree with the gate's. Each reply's `Date` narrows the difference."""

    def __init__(self) -> None:
        self._least = self._most = 0.0

    def note(self, headers: Mapping[str, str], sent_at: float) -> None:
        """The reply has just come. It was dated after `sent_at`, to the whole second."""
        if "date" not in headers:
            return
        dated = parsedate_to_datetime(headers["date"]).timestamp()
        least, most = dated - time.time(), dated + 1 - sent_at
        # Bounds that exclude each other mean that a clock was set, or has drifted.
        if self._least < self._most and least < self._most and self._least < most:
            least, most = max(least, self._least), min(most, self._most)
        self._least, self._most = least, most

    def earliest(self, moment: float) -> float:
        """What the forge's clock showed at least, at that moment of the gate's."""
        return moment + self._least

    def latest(self, moment: float) -> float:
        return moment + self._most
