"""Hands git a password through its environment. A URL goes on command lines, which any account can read."""

import os
import re
import shlex
from collections.abc import Mapping
from typing import NamedTuple
from urllib.parse import unquote

from tollgate.base.errors import redact

# A token may stand alone, in the user's place.
_HTTP_URL = re.compile(r"(https?://)(?:([^/:]*)(?::([^/]*))?@)?([^/]*)(.*)")
_HELPER = '!printf %s "$TOLLGATE_SIGN_IN" #'
_ANY_PASSWORD = '!printf "password=\\n" #'
# After one 401, git tells its helpers to erase the login. This one stands in for the account's own, and
# passes all else on to them, through a git that sees none of the gate's settings.
_NEVER_ERASING = (
    "!f() {{ export GIT_CONFIG_COUNT=${{TOLLGATE_ACCOUNT_SETTINGS:-0}}; case $1 in"
    " get) git {options} credential fill;; store) git credential approve;; esac; }}; f"
)


class SignIn(NamedTuple):
    # Without the secret.
    url: str
    # For git's configuration, in this order, and for its environment.
    settings: dict[str, str]
    variables: dict[str, str]
    user: str | None = None
    password: str | None = None

    @property
    def environment(self) -> dict[str, str]:
        """The variables for a command that has no other settings but those in this process's environment."""
        given = os.environ.get("GIT_CONFIG_COUNT") or "0"
        return as_variables(self.settings, int(given)) | self.variables | {"TOLLGATE_ACCOUNT_SETTINGS": given}


def as_variables(settings: Mapping[str, str], after: int = 0) -> dict[str, str]:
    """Git's configuration in the form that its environment takes."""
    variables = {"GIT_CONFIG_COUNT": str(after + len(settings))} if settings else {}
    for number, (key, value) in enumerate(settings.items(), after):
        variables[f"GIT_CONFIG_KEY_{number}"], variables[f"GIT_CONFIG_VALUE_{number}"] = key, value
    return variables


def sign_in(url: str, credentials: tuple[str, str] | None = None) -> SignIn:
    """`credentials` replace any that the URL holds."""
    if not (parts := _HTTP_URL.fullmatch(url)):
        # The account's `insteadOf` may still lead to HTTP.
        return SignIn(url, _through_the_account(), {})
    scheme, user, password, host, path = parts.groups()
    plain, scope = f"{scheme}{host}{path}", f"credential.{scheme}{host}"
    user, password = credentials or (_decoded(user), _decoded(password))
    if password is None:
        # The account's own helpers come first, as they may know this user's password.
        alone = ("-c", f"{scope}.helper={_ANY_PASSWORD}") if user else ()
        named = {f"{scope}.username": user} if user else {}
        return SignIn(plain, _through_the_account(*alone) | named, {}, user)
    # The empty helper sets the account's own aside.
    settings = {"credential.helper": "", f"{scope}.helper": _HELPER}
    return SignIn(
        plain, settings, {"TOLLGATE_SIGN_IN": f"username={user}\npassword={password}\n"}, user, password
    )


def _through_the_account(*options: str) -> dict[str, str]:
    helper = _NEVER_ERASING.format(options=shlex.join(options))
    # Git ignores the case of a key, so the second adds to the list that the first has emptied.
    # The path is for the account's own settings to keep or drop.
    return {"credential.helper": "", "credential.Helper": helper, "credential.useHttpPath": "true"}


def secret_in(environment: Mapping[str, str]) -> str:
    """The password that `sign_in` put there, if any."""
    return environment.get("TOLLGATE_SIGN_IN", "").partition("\npassword=")[2].removesuffix("\n")


def shown_url(url: str) -> str:
    """Without its login, whatever characters that holds."""
    return redact(sign_in(url).url)


def _decoded(text: str | None) -> str | None:
    return text and unquote(text, errors="surrogateescape")
