"""The requests and replies about quarantined tests."""

import re
from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

MOST_NAME_CHARACTERS, MOST_FILES = 300, 10
# A flake is called mended, or broken, after so many like results in a row.
MENDED_AFTER, BROKEN_AFTER = 50, 10

TestName = Annotated[
    str, Meta(min_length=1, max_length=MOST_NAME_CHARACTERS, description="As `flakes` gives it.")
]
Standing = Literal["not_seen", "passing", "mended", "flaky", "broken"]


class QuarantineRequest(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    test: TestName
    reason: Annotated[str, Meta(max_length=300)]
    until: (
        Annotated[
            float | Annotated[datetime, Meta(tz=True)],
            Meta(description="Unix seconds, or RFC 3339 with a zone. By default a midnight in two weeks."),
        ]
        | None
    ) = None
    files: Annotated[
        tuple[Annotated[str, Meta(max_length=300)], ...],
        Meta(max_length=MOST_FILES, description="The files or folders of main that define the test."),
    ] = ()

    @property
    def expiry(self) -> float | None:
        return self.until.timestamp() if isinstance(self.until, datetime) else self.until

    @property
    def paths(self) -> tuple[str, ...]:
        return tuple(sorted({re.sub(r"^(\./)+|/+$", "", each) for each in self.files}))

    def __post_init__(self) -> None:
        if not self.test.isprintable() or self.test != self.test.strip():
            raise ValueError("a test's name must be printable, on one line, with no space at either end")
        if not self.reason.strip():
            raise ValueError("say why the test is quarantined, in `reason`")
        if self.expiry is not None and not 0 <= self.expiry < 2**33:
            raise ValueError("`until` must be between the years 1970 and 2240")
        for path in self.paths:
            if not path.isprintable() or {"", ".", ".."} & set(path.split("/")):
                raise ValueError(f"{path!r} is no path from the repository's root")


class QuarantinedView(Struct, kw_only=True):
    test: str
    reason: str
    by: str
    since: float
    until: float
    # Those that the admin has named, and any of them that main no longer has. No build then excuses it.
    files: tuple[str, ...]
    missing_files: list[str] = []
    # In words, the files whose edit keeps a build from excusing it.
    own_files: str
    # How it has fared since, in the shards that reported it, and what that amounts to.
    passes: int = 0
    failures: int = 0
    standing: Standing = "not_seen"
    summary: str = ""


class QuarantineView(Struct, kw_only=True):
    # In the order of their names.
    tests: list[QuarantinedView]
    # Each build names the version that it was given. That of the empty list is empty.
    version: str
    # Why no test can be added, if none can.
    refusal: str | None = None
