"""The origin of a dry run, which may belong to a live gate, and which its key may only be able to read."""

from typing import NoReturn

from tollgate.git.mirror.mirror import Main
from tollgate.git.origin.fence import Mark
from tollgate.git.origin.host_check import HostCheck
from tollgate.git.origin.origin import Origin
from tollgate.git.origin.push import PushRefused
from tollgate.git.origin.replicas import Replicas, Tips


class _TrustedReplicas(Replicas):
    def _believes(self, shown: Tips) -> bool:
        """To ask the primary takes the right to push."""
        return True


class _UntriedHost(HostCheck):
    async def check(self) -> None:
        """Each trial is a push, and no landing will follow."""

    check_key = check_landing = drop_leftovers = check

    async def requires_signatures(self) -> bool:
        return False


class DryRunOrigin(Origin):
    """It can still move the fence, to stop a push from when the gate was live."""

    takes_pushes = False
    _replicas, _host_check = _TrustedReplicas, _UntriedHost

    async def read_main(self, holder: Mark | None = None) -> Main:
        """Whoever holds the fence."""
        return await super().read_main()

    async def _refuse(self, *_: object, **__: object) -> NoReturn:
        """A write that was only dropped would be taken for saved."""
        raise PushRefused("a dry run pushes nothing")

    land = pin = unpin = put_back = push_refs = _refuse
