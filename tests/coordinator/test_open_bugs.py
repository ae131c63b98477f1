"""Known issues of a leader that have no fix yet. See docs/known-issues.md."""

import contextlib
from unittest import mock

import pytest

from tests.coordinator.backups import elect_again, refusal
from tests.coordinator.rig import until
from tests.coordinator.test_cut_off import (  # noqa: F401
    ask_to_take_over,
    elect_without_origin,
    is_refused,
    restored,
)
from tollgate.base.errors import TollgateError
from tollgate.coordinator.restore import peer_sightings
from tollgate.coordinator.service.late_requests import LateRequests
from tollgate.local.ports import reserve_url

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


async def test_a_restored_copy_does_not_replace_a_successor_that_has_its_addresses(site, restored):  # noqa: F811
    copy, link = restored
    link.unlink()
    copy.configure("cluster", coordinators=(addresses := {"moved": reserve_url()}))
    given_up = await copy.elect()
    await until(lambda: given_up.leader.engine.view.pauses.find("origin"))
    await given_up.kill()

    await site.use_store(site.folder / "new.sqlite")
    site.configure("cluster", coordinators=addresses)
    await site.elect()
    await refusal(site)
    await ask_to_take_over(site)
    await elect_again(site)
    await site.change(1)
    await site.current.kill()

    link.symlink_to(site.host.path)
    with mock.patch.object(peer_sightings, "START_SECONDS", 0.1):
        await copy.elect()
        assert await is_refused(copy)


def test_an_undated_resume_that_a_proxy_held_back_undoes_no_later_pause():
    (requests := LateRequests(1)).note_request("/v1/pause")
    with contextlib.suppress(TollgateError):
        requests.require_timely("/v1/resume", possible_age=0, seen=None)
        raise AssertionError("it was served")
