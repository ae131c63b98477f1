"""Masks credentials in what a job prints, before any of it leaves the worker."""

import os
import re
from collections.abc import Iterable, Mapping
from pathlib import Path

from tollgate.base.config import Job
from tollgate.base.redaction import SIGNED_LINK
from tollgate.runtime.logins import SHORTEST_TOKEN
from tollgate.worker.known_secrets import KnownSecrets
from tollgate.worker.printed_secrets import MASK, PrintedSecrets
from tollgate.worker.sandbox.job_secrets import SHORTEST_SECRET, assignments_in, secrets_among, secrets_set_by
from tollgate.worker.sandbox.secret_files import TracedFiles, secrets_in_files
from tollgate.worker.wrapped_secrets import WrappedSecrets

LONGEST_URL_BYTES = 8192
# Of the forms learnt from a job's output, since it may trace ever new ones. So many take about 50 MB.
MOST_FORMS = 300_000
# Narrower than `redact`, which would take all of a line of JSON from a port to an e-mail address.
_LOGIN = re.compile(
    rb"""://(?:
        [^\s"'/:\[]*+:[^\s"'/]*                      # A user and a password.
        | [^\s"'/:\[]*+:(?!\d*/)(?:(?!://)[^\s"'])*  # One with a slash in it, and so no port.
        | [^\s"'/]{%d,}                              # A token.
    )@"""
    % SHORTEST_TOKEN,
    re.VERBOSE,
)
_SIGNED_LINK = re.compile(SIGNED_LINK.pattern.encode())
# Such as `postgres`, the password of many a test database.
_ORDINARY_WORD = re.compile(rb"[A-Za-z_]{,15}|.{,%d}" % (SHORTEST_SECRET - 1))
_URL_PART = re.compile(rb"[:?&\\]")


class Mask:
    """For one stream. A credential may be split between chunks, so what may begin one is held back."""

    def __init__(self, secrets: Iterable[str] = (), start: Path = Path("/")) -> None:
        """`start` is the job's first folder."""
        self._secrets = KnownSecrets()
        self._printed = PrintedSecrets(self._learn_traced)
        self._files = TracedFiles(start)
        self._wrapped = WrappedSecrets(self._secrets.hide)
        self._held = b""
        self._learn(secret for secret in secrets if len(secret) >= SHORTEST_SECRET)
        self._most = len(self._secrets) + MOST_FORMS

    def cover(self, job: Job, variables: Mapping[str, str]) -> None:
        """Masks the job's own secrets too."""
        self._printed.listed = job.secrets
        self._learn([*secrets_among(variables, job.secrets), *secrets_set_by(job.command, job.secrets)])
        self._learn(secrets_in_files(job, variables))
        self._files.note([*variables.items(), *assignments_in(job.command)])
        self._most = len(self._secrets) + MOST_FORMS

    def feed(self, chunk: bytes) -> bytes:
        """Returns as much as is safe to show."""
        data = self._held + self._wrapped.feed(self._learn_files(self._printed.feed(chunk)))
        cut = self._secrets.start_of_last(data)
        data, unfinished = self._secrets.hide(data[:cut]), data[cut:]
        if len(data) - _start_of_last_word(data) >= LONGEST_URL_BYTES:
            # This word is too long to hold back whole, and the cut may fall inside a URL.
            data = _without_logins(data)
        cut = _start_of_last_url(data)
        self._held = data[cut:] + unfinished
        return _without_logins(data[:cut])

    def end(self) -> bytes:
        last = self._learn_files(self._printed.end())
        held, self._held = self._held + self._wrapped.feed(last) + self._wrapped.end(), b""
        return _without_logins(self._secrets.hide(held))

    def name(self, test: str | None) -> str | None:
        """A test's name may quote its parameters. But `test_postgres` must stay a name that can be found."""
        data = (test or "").encode(errors="replace")
        for secret in filter(data.__contains__, self._secrets.candidates(data)):
            form = rb"(?<!\w)%s(?!\w)" if _ORDINARY_WORD.fullmatch(secret) else b"%s"
            data = re.sub(form % re.escape(secret), MASK, data)
        return test and _without_logins(data).decode(errors="replace")

    def _learn(self, secrets: Iterable[str]) -> None:
        self._secrets.add(map(os.fsencode, secrets))

    def _learn_traced(self, name: str, value: str) -> None:
        # Dash does not show where a value ends, so the mask may hide the next assignment too.
        self._files.note(assignments_in(value))
        if len(self._secrets) < self._most:
            self._learn(secrets_among({name: value}, self._printed.listed))

    def _learn_files(self, output: bytes) -> bytes:
        files = self._files.secrets_after(output)
        while len(self._secrets) < self._most and (secrets := next(files, None)):
            self._learn(secrets)
        return output


def _without_logins(data: bytes) -> bytes:
    return _SIGNED_LINK.sub(rb"\1" + MASK, _LOGIN.sub(b"://" + MASK + b"@", data))


def _start_of_last_url(data: bytes) -> int:
    """Where an unfinished last word may be a URL, or else the end."""
    found = _URL_PART.search(data, _start_of_last_word(data))
    return found.start() if found else len(data)


def _start_of_last_word(data: bytes) -> int:
    """It looks no further back than the longest URL."""
    return max(len(data) - LONGEST_URL_BYTES, *(data.rfind(space) + 1 for space in b" \t\r\n"))
