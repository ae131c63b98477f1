"""Gitea's rule that, for each line of CODEOWNERS that a change touches, one of its owners must approve."""

import re
from collections.abc import Iterator, Sequence

from tollgate.forge.gitea import rights, wire
from tollgate.forge.gitea.api import GiteaApi, segment
from tollgate.forge.interface import Pull

PLACES = ("CODEOWNERS", "docs/CODEOWNERS", ".gitea/CODEOWNERS")
_WORD = re.compile(r"#.*|(?:\\.|[^\s\\#])+")


async def blocker(
    api: GiteaApi, pull: Pull, rule: wire.Protection, reviews: Sequence[wire.Review], paths: Sequence[str]
) -> str:
    if not rule.block_on_codeowner_reviews:
        return ""
    if (text := await _read(api, pull.target)) is None:
        return "CODEOWNERS is too large for the gate to read"
    latest = {
        each.user.login.casefold(): each
        for each in sorted(reviews, key=lambda each: each.id)
        if each.user and each.state in ("APPROVED", "REQUEST_CHANGES") and not each.dismissed
    }
    approvers = [
        name
        for name, review in latest.items()
        if review.state == "APPROVED" and not (review.stale and rule.ignore_stale_approvals)
    ]
    for pattern, owners in _lines(text):
        try:
            named = re.compile(f"^{pattern.removeprefix('!')}$").search
        except re.error:
            return f"the gate can't read the pattern {pattern} in CODEOWNERS"
        path = next((each for each in paths if bool(named(each)) != pattern.startswith("!")), None)
        # An author can't approve, so Gitea waives a line that names nobody else.
        others = [each for each in owners if each != pull.author.casefold()]
        if path and others and not await _has_approved(api, others, approvers):
            return f"it changes {path}, and no code owner has approved: {', '.join(others)}"
    return ""


async def _has_approved(api: GiteaApi, owners: Sequence[str], approvers: Sequence[str]) -> bool:
    for name in approvers:
        for owner in owners:
            if owner == name or ("/" in owner and await rights.is_in_team(api, name, owner)):
                return True
    return False


async def _read(api: GiteaApi, branch: str) -> str | None:
    """Gitea leaves out the content of a file that is too large."""
    for place in PLACES:
        if found := await api.find(f"{api.repo}/contents/{place}?ref={segment(branch)}", wire.Content):
            return None if found.content is None else found.content.decode("utf-8-sig", "replace")
    return ""


def _lines(text: str) -> Iterator[tuple[str, list[str]]]:
    """Each pattern with its owners. A backslash takes the next character as it is, and is dropped."""
    for line in text.split("\n"):
        if words := [re.sub(r"\\(.)", r"\1", each) for each in _WORD.findall(line) if each[0] != "#"]:
            yield words[0], [each.removeprefix("@").casefold() for each in words[1:]]
