"""Takes credentials out of text that is about to be stored, sent, shown or logged."""

import re

# A password that was not percent-encoded may hold any character, so it is taken to end at the last @.
_LOGIN = re.compile(r"(?<=://)(?:[^\s/:]*:\S*(?<!/)|[^\s/]*)@")
# As curl quotes a proxy that has no scheme.
_QUOTED_LOGIN = re.compile(r"(?<=')[^\s'/:@]+:[^\s'/]+@")
SIGNED_LINK = re.compile(
    r"(?i)((?:[?&]|&amp;|\\u0026)[\w.-]*(?:token|sig|signature|key|password|secret|credential)=)[^\s&'\"]+"
)


def redact(text: str) -> str:
    """Drops the login from each URL in `text`, and masks the secrets in its query."""
    return SIGNED_LINK.sub(r"\1***", _QUOTED_LOGIN.sub("", _LOGIN.sub("", text)))
