"""An OpenID Connect provider, at which anyone signs in by name."""

import contextlib
import json
import shutil
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.cluster.harness import Api, Gate, until
from tollgate.local.ports import reserve_ports

GROUPS = {
    "vera": ["staff"],
    "author": ["staff", "devs"],
    "bob": ["devs"],
    "ada": ["devs", "ops"],
    "guest": [],
}


class Provider(NamedTuple):
    url: str
    process: subprocess.Popen

    def serve(self, gate: Gate, *options: object, settings: str = "") -> Api:
        rights = 'viewers = ["staff"]\napprovers = ["devs"]\nadmins = ["ops"]'
        api = gate.up(
            *options, settings=f'{settings}\n[oidc]\nissuer = "{self.url}"\nclient_id = "gate"\n{rights}\n'
        )
        (gate.folder / "tokens" / "oidc-secret").write_text("any\n")
        return api


def consent(page: str, name: str) -> None:
    """Fills in the provider's page and follows the redirects, as a browser would."""
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(page, f"sub={name}".encode()).close()


@contextlib.contextmanager
def running_provider(folder: Path) -> Iterator[Provider]:
    program = shutil.which("oidc-provider-mock") or pytest.skip("oidc-provider-mock is not on PATH")
    people = (
        {"sub": name, "email": f"{name}@example.com", "email_verified": True, "groups": own}
        for name, own in GROUPS.items()
    )
    command = [
        program,
        f"--port={(port := reserve_ports())}",
        *(f"--user-claims={json.dumps(p)}" for p in people),
    ]
    with (
        (folder / "provider.log").open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as process,
    ):
        try:
            url = f"http://127.0.0.1:{port}"
            until(lambda: Api([url], "").send("GET", "/jwks")[0] == 200)
            yield Provider(url, process)
        finally:
            process.kill()
