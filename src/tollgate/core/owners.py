"""Whose a change is, by the record."""

from tollgate.core.model import Change

_LOWER_CASE = {code: chr(code).lower() for code in range(ord("A"), ord("Z") + 1)}


def caseless(name: str) -> str:
    """Not `str.lower`, which turns the Kelvin sign into k, and so one person's address into another's."""
    return name.translate(_LOWER_CASE)


def approvers_of(change: Change) -> set[str]:
    return set(map(caseless, (change.by, *change.also_by)))


def owners_on_record(change: Change) -> set[str]:
    # Unless it is an address, the author is a display name, which may be another person's id.
    authors = change.author_address, change.author if "@" in change.author else None
    return approvers_of(change) | {caseless(each) for each in authors if each}
