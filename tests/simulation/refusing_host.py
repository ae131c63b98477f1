"""The same storm and calm on a host that refuses some patches for good, so that the calm must fail them."""

from contextlib import suppress

from tests.simulation.origin import Patch
from tests.simulation.schedule import Simulation
from tollgate.base.errors import Unavailable

REFUSED_SHARE = 0.15


class RefusingHost(Simulation):
    def __init__(self, seed: int, policy: str) -> None:
        super().__init__(seed, policy)
        self._forbidden: set[str] = set()

    def run(self):
        seen = super().run()
        self.world.check_audit()
        return seen

    def _write_patch(self) -> Patch:
        patch = super()._write_patch()
        if self._chance.random() < REFUSED_SHARE:
            self._forbidden.add(patch.name)
        return patch

    def _serve_origin(self) -> None:
        self._origin.refuses |= self._forbidden
        super()._serve_origin()

    def _act_as_admin(self) -> None:
        """A refused change fails only once another can land, so one more is approved when nothing runs."""
        super()._act_as_admin()
        world, state = self.world, self.world.state
        is_at_rest = world.gate.pauses.find("push_refused") and not state.live_builds
        if is_at_rest and not world.change(state.queue[-1]).key.startswith("sound"):
            self._origin.add(patch := Patch(f"p{len(self._origin.patches)}"))
            with suppress(Unavailable):
                world.approve(patch.name, f"sound {patch.name}")
