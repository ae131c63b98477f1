"""Keeps the last error of each of the bridge's activities, until that activity next succeeds."""

import contextlib
from collections.abc import Iterator

import structlog

from tollgate.base.errors import TollgateError
from tollgate.forge.interface import ForgeError

log = structlog.get_logger()

MOST_SHOWN = 3


class Troubles:
    def __init__(self) -> None:
        # The activity that failed last comes last.
        self._errors: dict[str, str] = {}

    @property
    def notices(self) -> list[str]:
        """The latest, since an activity that has not run again may tell of an outage that is over."""
        return sorted([*dict.fromkeys(reversed(self._errors.values()))][:MOST_SHOWN])

    def of(self, activity: str) -> str:
        return self._errors.get(activity, "")

    @contextlib.contextmanager
    def noting(self, activity: str) -> Iterator[None]:
        """No trouble with the forge may stop the gate. It is shown, and the step is tried again."""
        try:
            yield
        except ForgeError as error:
            if str(error) not in self._errors.values():
                log.warning("the forge failed", during=activity, error=str(error))
            self._keep(activity, str(error))
        except TollgateError as error:
            log.info("the gate can't serve the forge now", during=activity, error=str(error))
        except Exception:
            log.exception("the bridge to the forge failed", during=activity)
            self._keep(activity, f"the bridge to the forge failed ({activity}): see the leader's log")
        else:
            self._errors.pop(activity, None)

    def _keep(self, activity: str, error: str) -> None:
        self._errors.pop(activity, None)
        self._errors[activity] = error
