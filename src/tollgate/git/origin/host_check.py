"""Finds out whether the host would take the gate's pushes, with pushes that change no branch."""

import contextlib
import secrets
from collections.abc import Mapping, Sequence, Set

from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.origin.origin import Origin
from tollgate.git.origin.push import PushRefused, push
from tollgate.git.origin.replicas import until_shown

CHECK_TRIES = 3
_PROBE = "Tollgate's check of the host\n"
# One for each process, so that no more can stay behind, and no branch has its name.
_KEY_CHECK_REF = f"refs/tollgate/check/{secrets.token_hex(8)}"


class HostCheck:
    def __init__(self, mirror: Mirror, origin: Origin) -> None:
        self._mirror, self._objects, self._origin = mirror, mirror.objects, origin

    async def check(self) -> None:
        """Raises PushRefused unless the host takes and shows custom refs, atomic pushes, and ours to main."""
        name, probe = self._probe()
        await self._push_probe(f"{probe}:{name}")
        try:
            if not await until_shown(self._mirror, name, probe):
                raise PushRefused(
                    "the origin takes pushes to refs/tollgate/*, but hides those refs from fetches:"
                    " see its uploadpack.hideRefs, or how far its replicas lag"
                )
        finally:
            await self._push_probe(f":{name}")
        await self.check_landing()

    async def check_key(self) -> None:
        """Raises unless the host takes a push of several packets from here, and would take a landing."""
        if not self._mirror.repo.dry_run:
            probe = self._objects.write_commit(None, [], f"{_PROBE}\n{secrets.token_hex(4000)}\n")
            await push(self._mirror, [f"+{probe}:{_KEY_CHECK_REF}"])
            with contextlib.suppress(PushRefused):
                await push(self._mirror, [f":{_KEY_CHECK_REF}"])
        await self.check_landing()

    async def _push_probe(self, refspec: str) -> None:
        try:
            try:
                await push(self._mirror, [refspec])
            except OriginDown:
                # The reply may be all that was lost, and the ref must not stay behind.
                await push(self._mirror, [refspec])
        except PushRefused as error:
            raise PushRefused(f"the gate needs atomic pushes to refs/tollgate/*, but {error}") from None

    def _probe(self) -> tuple[str, str]:
        return f"refs/tollgate/check/{secrets.token_hex(8)}", self._objects.write_commit(None, [], _PROBE)

    async def check_landing(self) -> None:
        """The part of `check` that makes no ref, so that a crash can leave none behind.

        Two refs whose names clash can't both be made. A push that holds them runs the host's checks, and
        then fails as a whole.
        """
        if self._mirror.repo.dry_run:
            return
        name, probe = self._probe()
        clash = [f"{probe}:{name}-b", f"{probe}:{name}-b/c"]
        refusal = await self._doomed_push([f"{probe}:{name}", *clash], {})
        if refusal is None or "ok" in refusal.states:
            with contextlib.suppress(PushRefused):
                await push(self._mirror, [f":{name}", f":{name}-b"])
            raise PushRefused("the origin took part of a push that it claimed to treat as atomic")
        await self._check_main(clash, refusal.states)

    async def _check_main(self, clash: Sequence[str], usual: Set[str]) -> None:
        branch = self._mirror.branch
        for _ in range(CHECK_TRIES):
            main = await self._origin.read_main()
            # The host may have rules for authors' titles, which the latest on main has met.
            (latest,) = await self._mirror.ancestry.between([main.commit], [], "--no-merges", limit=1)
            message = f"{self._objects.title_of(latest)}\n\n{_PROBE}"
            child = self._objects.write_commit(main.tree, [main.commit], message)
            if self._mirror.repo.merge_method == "merge":
                # It may also require linear history. An old commit as second parent needs no message.
                second = self._objects.parents_of(main.commit) or [child]
                child = self._objects.write_commit(main.tree, [main.commit, second[0]], message)
            refusal = await self._doomed_push([f"{child}:{branch}", *clash], {branch: main.commit})
            if not refusal or refusal.states <= usual:
                return
            # A landing that got in between explains any refusal.
            if (await self._origin.read_main()).commit == main.commit:
                raise PushRefused(f"the gate may not push to {self._mirror.repo.branch}: {refusal}")

    async def _doomed_push(self, refspecs: Sequence[str], leases: Mapping[str, str]) -> PushRefused | None:
        try:
            await push(self._mirror, refspecs, leases)
        except PushRefused as refusal:
            return refusal
        return None
