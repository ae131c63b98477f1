"""The signature on a forge's webhook."""

import hmac

from tollgate.runtime.tokens import Tokens, Unauthorized


def secret_file(forge: str) -> str:
    return f"{forge}-webhook"


def require_signature(tokens: Tokens, forge: str, shown: str, body: bytes) -> None:
    """`shown` is the body's HMAC-SHA256 in hex, under any line of the secret's file."""
    expected = (hmac.new(secret.encode(), body, "sha256") for secret in tokens.lines(secret_file(forge)))
    given = shown.encode(errors="replace")
    if not any(hmac.compare_digest(given, each.hexdigest().encode()) for each in expected):
        raise Unauthorized(
            f"missing or wrong signature: the webhook's secret must be in {secret_file(forge)}"
        )
