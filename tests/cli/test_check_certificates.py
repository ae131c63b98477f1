"""`check` finds a certificate that a node could not be reached with."""

import pytest
import trustme

from tollgate.base.config import Cluster, Config, Job, Repo, Security
from tollgate.base.errors import TollgateError
from tollgate.local import preflight

HOSTS = ("gate1", "gate2", "192.0.2.3")


@pytest.fixture
def check(tmp_path, monkeypatch):
    """On gate1. It makes no connection."""
    monkeypatch.setattr(preflight, "_is_here", lambda url: "gate1" in url)

    def check_certificate_for(*names, signer=None):
        authority, ca, pem = trustme.CA(), str(tmp_path / "ca.pem"), str(tmp_path / "node.pem")
        authority.cert_pem.write_to_path(ca)
        (signer or authority).issue_cert(*names).private_key_and_cert_chain_pem.write_to_path(pem)
        config = Config(
            repo=Repo(url="origin"),
            jobs=(Job(command="true"),),
            cluster=Cluster(stores={f"store-{n}": f"https://{host}:7420" for n, host in enumerate(HOSTS)}),
            security=Security(tls_ca=ca, tls_cert=pem, tls_key=pem),
        )
        return preflight.check_certificates(config)

    return check_certificate_for


@pytest.mark.parametrize("names", [HOSTS, ["gate1"]], ids=["shared", "its own"])
async def test_a_certificate_for_all_machines_or_for_this_one_is_accepted(check, names):
    assert "gate1" in await check(*names)


@pytest.mark.parametrize(
    ("names", "lacking"),
    [(["gate1", "gate2", "gate3"], "192.0.2.3"), (["gate2"], "gate1"), (["other"], "gate2")],
)
async def test_a_host_that_the_certificate_lacks_is_named(check, names, lacking):
    with pytest.raises(TollgateError, match=f"does not name .*{lacking}"):
        await check(*names)


async def test_a_certificate_from_an_authority_that_is_not_trusted_is_refused(check):
    with pytest.raises(TollgateError, match="nodes would refuse"):
        await check(*HOSTS, signer=trustme.CA())
