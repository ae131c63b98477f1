"""What a store is to the origin's refs, from the facts alone."""

import pytest
from msgspec.structs import replace

from tollgate.coordinator.restore.standing import Behind, Current, Facts, Foreign, Refs, Refused, classify
from tollgate.coordinator.restore.unfinished import Start
from tollgate.git.origin.fence import Home, Owner
from tollgate.store.interface import Overwritten, RestoreMark

OWN, SIBLING, STRANGER = Owner("gate", "own"), Owner("gate", "sibling"), Owner("other", "copy")
HERE, THERE = Home("here", "here"), Home("there", "there")
REFS = Refs(holder=OWN, fence_epoch=3, home=HERE, epoch=3, index=50)
FAILOVER = Facts(refs=REFS, own=OWN, home=HERE, start=Start(3, 60), last_epoch=3)
OLDER = Foreign(OWN, is_copy=True, is_older=True)


def mark(**fields):
    return {"mark": RestoreMark(40, **fields)}


def refs(**fields):
    return {"refs": replace(REFS, **fields)}


@pytest.mark.parametrize(
    ("changed", "standing"),
    [
        ({}, Current()),
        (refs(home=None), Current()),
        (refs(holder=SIBLING) | {"replaced_epoch": 3}, Current()),
        ({"home": THERE, "was_standby": True}, Current()),
        ({"home": THERE}, Foreign(OWN, is_copy=True)),
        (refs(index=61), OLDER),
        (refs(epoch=4), OLDER),
        ({"lacks_records": True}, OLDER),
        (mark(), OLDER),
        (mark() | refs(home=None), OLDER),
        ({"lacks_refs": True}, Behind()),
        (mark(may_replace="own"), Behind()),
        (mark(may_replace="sibling") | refs(holder=SIBLING), Behind()),
        (mark(may_replace="own") | refs(holder=SIBLING), replace(OLDER, holder=SIBLING)),
        (mark(overwrote=Overwritten("gate", "own", 3, 50)), Behind()),
        (mark(overwrote=Overwritten("gate", "own", 3, 49)), OLDER),
        (mark(overwrote=Overwritten("gate", "sibling", 3, 50)), OLDER),
        (mark(overwrote=Overwritten("gate", "own", 3, 50)) | {"home": THERE}, OLDER),
        (mark(overwrote=Overwritten("other", "own", 3, 50)) | refs(fence_epoch=0), OLDER),
        (refs(holder=SIBLING), Foreign(SIBLING, adopts_name=True)),
        (mark(may_replace="copy") | refs(holder=STRANGER), Foreign(STRANGER, adopts_name=True)),
        ({"other_repository": "why"}, Foreign(OWN, other_repository="why")),
        (mark(may_replace="own") | {"clash": "why"}, Refused("why")),
    ],
)
def test_each_standing(changed, standing):
    assert classify(replace(FAILOVER, **changed)) == standing
