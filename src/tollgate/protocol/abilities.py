"""What a worker understands, and what an order needs it to understand.

Both are sets of words that are read off the type of `Start`: one for each field, such as `job.secrets`, and
one for each choice of a `Literal`, such as `job.test_output=go`. A field at its default needs nothing. So a
new field needs only a default, and no order that uses it goes to a worker of a release that lacks it.
"""

from collections.abc import Iterator

from msgspec import NODEFAULT, inspect

from tollgate.protocol.messages import Start

Abilities = frozenset[str]

# Every worker understands these, so none says so. Never add to them.
_BASIC = {
    "": "held attempt job job_shard ticket prepare_seconds log_bytes patience",
    "held.": "build shard tree job_digest epoch limit limit.length limit.silence preparing symptoms ending "
    "error aborted server_at_fault",
    "held.symptoms.": "shard seconds test",
    "held.ending.": "tree outcome outcome=passed outcome=failed outcome=timeout seconds test excerpt silence",
    "job.": "name command shards timeout_seconds hang_after_seconds failure_pattern test_output test_pattern "
    "junit runner",
    "job.test_output=": "pytest bazel go gradle",
    "ticket.": "tree root stream length base branch planned_at checkout parcels kind",
    "ticket.checkout.": "lfs submodules history local_folders",
}
BASIC = Abilities(prefix + name for prefix, names in _BASIC.items() for name in names.split())
# A worker that ignores these fields gives the results that its own release would.
OPTIONAL = {"focus", "precautions", "is_rerun"}
TRUE_BASE, OFFER, ALIASES, RERUN = "ticket.true_base", "held.offer", "ticket.aliases", "is_rerun"
_START = inspect.type_info(Start)
_TELLING: dict[tuple[type, str], list[tuple[str, inspect.Field]]] = {}


def _known(kind: inspect.Type, path: str = "") -> Iterator[str]:
    match kind:
        case inspect.StructType():
            for field in kind.fields:
                yield (word := f"{path}.{field.name}".lstrip("."))
                yield from _known(field.type, word)
        case inspect.UnionType():
            for member in kind.types:
                yield from _known(member, path)
        case inspect.CollectionType():
            yield from _known(kind.item_type, path)
        case inspect.LiteralType():
            yield from (f"{path}={choice}" for choice in kind.values)


def _telling_fields(kind: inspect.StructType, path: str) -> list[tuple[str, inspect.Field]]:
    """Those that may need more than every worker understands. Each build's order is gone through."""
    if (key := (kind.cls, path)) not in _TELLING:
        fields = ((f"{path}.{field.name}".lstrip("."), field) for field in kind.fields)
        _TELLING[key] = [
            (word, field)
            for word, field in fields
            if word not in OPTIONAL and not BASIC.issuperset([word, *_known(field.type, word)])
        ]
    return _TELLING[key]


def _used(value: object, kind: inspect.Type, path: str = "") -> Iterator[str]:
    match kind:
        case inspect.StructType() if isinstance(value, kind.cls):
            for word, field in _telling_fields(kind, path):
                default = field.default if field.default_factory is NODEFAULT else field.default_factory()
                if (given := getattr(value, field.name)) != default:
                    yield word
                    yield from _used(given, field.type, word)
        case inspect.UnionType():
            for member in kind.types:
                yield from _used(value, member, path)
        case inspect.CollectionType() if isinstance(value, tuple | list):
            for item in value:
                yield from _used(item, kind.item_type, path)
        case inspect.LiteralType() if value in kind.values:
            yield f"{path}={value}"


# What a worker of this release reports.
OWN = Abilities(_known(_START)) - BASIC


def needs_of(order: Start) -> Abilities:
    needs = set(_used(order, _START)) - BASIC - {OFFER}
    if ALIASES in needs and not any(
        name in order.job.command for name in order.ticket.aliases if name.startswith("origin/")
    ):
        needs.remove(ALIASES)
    if "TOLLGATE_RUN" in order.job.command:
        needs.add(OFFER)
    if "TOLLGATE_TRUE_BASE" in order.job.command:
        needs.add(TRUE_BASE)
    elif TRUE_BASE in needs and not order.ticket.checkout.history:
        # A checkout without history ends at the base, so it is whole without that commit.
        needs.remove(TRUE_BASE)
    return Abilities(needs)
