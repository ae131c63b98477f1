"""Mends the endings that release 0.5.0 wrote, and from which release 0.4.0 can't catch up."""

from msgspec.structs import replace

from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.endings import rewritten_for_any_release
from tollgate.git.origin.fence import read_fence, write_fence
from tollgate.git.origin.push import push


async def mend_endings(mirror: Mirror) -> bool:
    """Returns whether any needed it. All else in the fence stays as it is."""
    ref, objects = mirror.fence_ref, mirror.objects
    await mirror.refresh(pins=False)
    if not (commit := mirror.ref(ref)):
        return False
    seen = read_fence(objects, ref, commit)
    newest = seen.fence.endings and await rewritten_for_any_release(mirror.git, objects, seen.fence.endings)
    if newest == seen.fence.endings:
        return False
    mended = write_fence(objects, replace(seen.fence, endings=newest), seen.history)
    await push(mirror, [f"{mended.commit}:{ref}"], {ref: commit})
    return True
