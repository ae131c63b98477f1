"""Whom the gate trusts to vouch for a forge."""

import ssl

from tollgate.base.config import Security


def forge_context(security: Security) -> ssl.SSLContext:
    """A forge's certificate may come from a public authority or from the gate's own."""
    context = ssl.create_default_context()
    if security.tls_ca:
        context.load_verify_locations(security.tls_ca)
    return context
