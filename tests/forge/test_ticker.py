from types import SimpleNamespace

from tollgate.api.schemas import ChangePage
from tollgate.base.config import ForgeSettings
from tollgate.forge.connection import ForgeClock
from tollgate.forge.messages import Messages
from tollgate.forge.terms import Terms, Watched
from tollgate.forge.ticker import Ticker


class Queue:
    """Both the gate and the forge."""

    name = "forge"

    def __init__(self, length):
        self.ids, self.statuses, self.writes = range(1, length + 1), {}, 0

    def view(self, id):
        facts = {"state": "queued", "phase": "waiting", "suspect": False, "expected_at": None}
        facts |= {"expected_from": None, "overdue": False, "pull": id}
        return SimpleNamespace(
            id=id, key=f"forge/{id}/1", commit=id, position=self.ids.index(id) + 1, **facts
        )

    async def change(self, id):
        return self.view(id)

    async def changes(self, author, offset, limit, ended):
        return ChangePage(
            changes=list(map(self.view, self.ids[offset : offset + limit])), total=len(self.ids)
        )

    async def status(self):
        return SimpleNamespace(paused=None)

    async def set_status(self, commit, status):
        self.statuses[commit] = int(status.text.removeprefix("Queued: position "))
        self.writes += 1


async def test_a_long_queue_costs_few_statuses_and_none_is_far_off():
    settings = ForgeSettings(url="http://127.0.0.1", repo="a/b")
    queue, messages = Queue(400), Messages("http://gate", settings)
    ticker = Ticker(
        queue,
        queue,
        messages,
        Watched(Terms("forge", settings, "main", ForgeClock())),
        {},
    )
    while len(queue.statuses) < 400:
        await ticker.show(await ticker.read_queue())
    while queue.ids:
        await ticker.show(await ticker.read_queue())
        assert all(place <= queue.statuses[id] <= 1.2 * place for place, id in enumerate(queue.ids, 1))
        queue.ids = queue.ids[1:]
    assert queue.writes < 400 * 25
