"""Finds out whether the host would take the gate's pushes, with pushes that change no branch."""

import contextlib
import re
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence

from tollgate.base.errors import Unavailable
from tollgate.git.commits import LandingStep
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.origin.landing_commits import write_landing
from tollgate.git.origin.push import PushRefused, push, values_for_a_push
from tollgate.git.origin.replicas import until_shown

CHECK_TRIES = 3
# So many add about half a second to each push. See journal/admission.md.
MANY_REFS = 50_000
_PROBE = "Tollgate's check of the host\n"
_ABOUT_SIGNATURES = re.compile(r"(?i)\b(un)?(signed|verified)\b|signature")
_FOLDER = "refs/tollgate/check/"
# A hidden ref can't be pushed to.
_PUSHED_TO = ("refs/heads", "refs/tags", "refs/tollgate")
# One for each process, so that no more can stay behind, and no branch has its name.
_KEY_CHECK_REF = f"{_FOLDER}{secrets.token_hex(8)}"


def with_remedy(refusal: PushRefused) -> str:
    """Adds advice to the refusal of a landing.

    The gate's key or an author's may have lost the host's trust since the approval.
    """
    if not _ABOUT_SIGNATURES.search(str(refusal)):
        return str(refusal)
    return (
        f"{refusal}. Run `tollgate check` to see whether the host takes the gate's own signature. If it does,"
        " an author's commit is at fault: withdraw its change"
    )


def _remedy_for_many_refs(folder: str) -> str:
    if folder in _PUSHED_TO:
        return "delete those that are no longer needed"
    if folder == "refs/pull":
        return "don't hide them on Gitea or Forgejo, whose pull requests need to push there"
    return (
        f"run `git config --add receive.hideRefs {folder}` in the host's repository,"
        " unless anyone pushes there, even the host itself"
    )


class HostCheck:
    def __init__(self, mirror: Mirror, read_main: Callable[[], Awaitable[Main]]) -> None:
        self._mirror, self._objects, self._read_main = mirror, mirror.objects, read_main
        self._refs_seen: dict[str, str] = {}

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

    async def advice_on_refs(self) -> list[str]:
        """Each push lists the host's refs, and each acknowledgement waits for a push."""
        folders, advice = defaultdict[str, list[str]](list), []
        for ref in await self._mirror.peek_refs():
            folders["/".join(ref.split("/")[:2])].append(ref)
        for folder, refs in folders.items():
            if len(refs) >= MANY_REFS and await values_for_a_push(self._mirror, refs[:1]):
                remedy = _remedy_for_many_refs(folder)
                advice.append(f"Its {len(refs):,} refs in {folder} slow every approval and landing: {remedy}")
        return advice

    async def check_key(self) -> None:
        """Raises unless the host takes a push of several packets from here, and would take a landing."""
        probe = self._objects.write_commit(None, [], f"{_PROBE}\n{secrets.token_hex(4000)}\n")
        await push(self._mirror, [f"+{probe}:{_KEY_CHECK_REF}"])
        with contextlib.suppress(PushRefused):
            await push(self._mirror, [f":{_KEY_CHECK_REF}"])
        await self.check_landing()

    async def drop_leftovers(self) -> None:
        """Deletes the refs of anyone's trials that are as they were at the last call. A fault left them."""
        await self._mirror.refresh(pins=False, also=[f"{_FOLDER}*"])
        before, self._refs_seen = self._refs_seen, await self._mirror.refs(_FOLDER)
        if left := before.items() & self._refs_seen.items():
            await push(self._mirror, [f":{ref}" for ref, _ in sorted(left)])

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
        return f"{_FOLDER}{secrets.token_hex(8)}", self._objects.write_commit(None, [], _PROBE)

    async def check_landing(self) -> None:
        """The part of `check` that makes no ref, so that a crash can leave none behind."""
        repo = self._mirror.repo
        if refusal := await self._try_landing():
            advice = ""
            if _ABOUT_SIGNATURES.search(str(refusal)):
                advice = (
                    f". The host must trust repo.signing_key for the committer, {repo.committer_email}"
                    if repo.signing_key
                    else ". To sign the gate's commits, set repo.signing_key"
                ) + ": see docs/reference/git.md#signed-commits"
            raise PushRefused(f"the gate may not push to {repo.branch}: {refusal}{advice}")

    async def requires_signatures(self) -> bool:
        """Raises PushRefused if the host would take no landing, signed or not."""
        if not await self._try_landing(signed=False):
            return False
        await self.check_landing()
        return True

    async def refusal_to_merge(self, commits: Sequence[str]) -> PushRefused | None:
        """What the host would say to a landing that has these as parents, whatever their files."""
        return await self._try_landing(commits)

    async def landing_trial(self, base: str) -> Callable[[LandingStep], Awaitable[PushRefused | None]]:
        """Gives a way to ask what the host would say to a step's own commit on `base`, which must be main.

        Its answers are comparable: a host that has begun to refuse everything since this call takes nothing.
        """
        refusal_of = await self._doomed_landings()

        async def ask(step: LandingStep) -> PushRefused | None:
            main = await self._read_main()
            refusal = None
            if main.commit == base:
                (commit,), _ = await write_landing(self._mirror, main, [step])
                refusal = await refusal_of(commit, base)
            if (await self._read_main() if refusal else main).commit != base:
                raise Unavailable(f"{self._mirror.repo.branch} moved during a trial of the host")
            return refusal

        return ask

    async def _doomed_landings(self) -> Callable[[str, str], Awaitable[PushRefused | None]]:
        """Gives a way to ask about a commit and its base. The answer is None if the host would take it.

        Two refs whose names clash can't both be made. A push that holds them runs the host's checks, and
        then fails as a whole.
        """
        (name, probe), branch = self._probe(), self._mirror.branch
        clash = [f"{probe}:{name}-b", f"{probe}:{name}-b/c"]
        usual = await self._doomed_push([f"{probe}:{name}", *clash], {})
        if usual is None or "ok" in usual.states:
            with contextlib.suppress(PushRefused):
                await push(self._mirror, [f":{name}", f":{name}-b"])
            raise PushRefused("the origin took part of a push that it claimed to treat as atomic")

        async def refusal_of(commit: str, base: str) -> PushRefused | None:
            refusal = await self._doomed_push([f"{commit}:{branch}", *clash], {branch: base})
            return None if not refusal or refusal.states <= usual.states else refusal

        return refusal_of

    async def _try_landing(self, merging: Sequence[str] = (), *, signed: bool = True) -> PushRefused | None:
        """None if the host would take it."""
        refusal_of = await self._doomed_landings()
        for _ in range(CHECK_TRIES):
            # The turn comes first, or the landing ahead in the line would outdate what is read.
            async with self._mirror.pace.turn():
                main = await self._read_main()
                child = await self._trial_commit(main, merging, self._objects.signed if signed else str)
                if not (refusal := await refusal_of(child, main.commit)):
                    return None
                # A landing that got in between explains any refusal.
                if (await self._read_main()).commit == main.commit:
                    return refusal
        if merging or not signed:
            raise Unavailable(f"{self._mirror.repo.branch} moved during each trial of the host: try again")
        return None

    async def _trial_commit(self, main: Main, merging: Sequence[str], sign: Callable[[str], str]) -> str:
        """It has main's own tree, so that the gate signs nothing untested."""
        # The host may have rules for authors' titles, which the latest on main has met.
        (latest,) = await self._mirror.ancestry.between([main.commit], [], "--no-merges", limit=1)
        message = f"{self._objects.title_of(latest)}\n\n{_PROBE}"
        child = sign(self._objects.write_commit(main.tree, [main.commit], message))
        if self._mirror.repo.merge_method != "merge":
            return child
        # It may also require linear history. An old commit as second parent needs no message.
        others = merging or self._objects.parents_of(main.commit)[:1] or [child]
        return sign(self._objects.write_commit(main.tree, [main.commit, *others], message))

    async def _doomed_push(self, refspecs: Sequence[str], leases: Mapping[str, str]) -> PushRefused | None:
        try:
            await push(self._mirror, refspecs, leases)
        except PushRefused as refusal:
            return refusal
        return None
