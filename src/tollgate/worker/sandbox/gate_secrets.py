"""The tokens and passwords of a gate, as its files have them now."""

import contextlib
import re
from collections.abc import Iterable
from pathlib import Path

from tollgate.base.config import CONFIG_FILE, load_config
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.runtime.logins import login_secrets
from tollgate.runtime.tokens import Tokens

# A shorter secret may be part of an ordinary word, so it counts only as a word of its own.
SHORTEST_UNIQUE = 10


def gate_secrets(tokens_dir: Path) -> set[str]:
    """Both `up` and `init` keep the configuration, which has the origin's URL, beside the tokens."""
    tokens, words = Tokens(tokens_dir), list[str]()
    for path in tokens_dir.glob("*"):
        with contextlib.suppress(OSError, ValueError, Unavailable):
            words += (line.split()[0] for line in tokens.lines(path.name))
            # A password in a malformed line may hold what looks like a comment.
            words += (word for word in tokens.text(path.name).split() if "://" in word)
    with contextlib.suppress(TollgateError):
        for url in load_config(tokens_dir.parent / CONFIG_FILE).origins:
            words += login_secrets(url)
    return {
        secret for word in words for secret in (login_secrets(word) if "://" in word else [word]) if secret
    }


def holds_any(value: str, secrets: Iterable[str]) -> bool:
    words = {value, *re.split(r"[\s=@:,;\"']|//", value)}
    is_path = value.startswith("/")
    return any(
        secret in words or (len(secret) >= SHORTEST_UNIQUE and secret in value and not is_path)
        for secret in secrets
    )
