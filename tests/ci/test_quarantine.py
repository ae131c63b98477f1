"""A gate that does not run the jobs can't give them a list."""

import pytest

from tests.coordinator.test_quarantine import add
from tollgate.base.errors import Conflict


@pytest.mark.usefixtures("ci")
async def test_a_quarantine_is_refused_and_the_page_is_told_why(site):
    await site.elect()
    with pytest.raises(Conflict, match="quarantine the test in your CI"):
        await add(site, "TestSum")
    assert "[ci]" in (await site.ask(lambda service: service.flakes(10))).quarantine.refusal
