"""Whose a change is, by the record."""

from tollgate.core.model import Change


def approvers_of(change: Change) -> set[str]:
    return set(map(str.lower, (change.by, *change.also_by)))


def owners_on_record(change: Change) -> set[str]:
    # Unless it is an address, the author is a display name, which may be another person's id.
    authors = change.author_address, change.author if "@" in change.author else None
    return approvers_of(change) | {each.lower() for each in authors if each}
