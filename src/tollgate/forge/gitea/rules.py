"""Which of a Gitea branch's rules forbid a merge, and whether the gate can judge them at all."""

import re
from collections.abc import Sequence, Set

from tollgate.base.config import Gitea
from tollgate.forge.gitea.wire import Check, Protection, PullRequest, Review
from tollgate.forge.interface import context_of, own_contexts

# After 1.27 came 28. The gate knows the rules of these, from their source.
_KNOWN_VERSION = re.compile(r"v?(1\.(1?\d|2[0-7])|28)\.")
# From 1.27 an owner or an admin can require workflows, which the API does not show.
_HIDES_WORKFLOWS = re.compile(r"(?!v?1\.(1?\d|2[0-6])\.)")

_TOKEN = re.compile(r"\\.|\[[^\]]+\]|\*\*|.", re.S)


def beyond_judging(version: str, rule: Protection, settings: Gitea) -> str:
    """Why the gate can't tell what Gitea would allow, and what to do. Empty if it can."""
    accepted = settings.accepted_version and f"{version}.".startswith(f"{settings.accepted_version}.")
    if not (_KNOWN_VERSION.match(version) or accepted):
        return (
            f"the gate does not know the rules of Gitea {version}: upgrade Tollgate, or see"
            " `accepted_version` in its guide to Gitea"
        )
    if rule.unknown:
        return (
            f"the gate can't judge the branch's rule `{rule.unknown[0]}`: upgrade Tollgate, or switch it off"
        )
    if rule.rule_name and _HIDES_WORKFLOWS.match(version) and settings.required_workflows is None:
        return (
            f"Gitea {version} does not say which workflows its owners require: list their status patterns"
            " as `required_workflows` under [gitea], or set that to []"
        )
    return ""


def refusal(pull: PullRequest, rule: Protection, reviews: Sequence[Review]) -> str:
    """Why Gitea's own merge button would refuse, but for its checks, and for being behind main."""
    if pull.draft:
        return "it is marked as work in progress"
    counted = [review for review in reviews if review.official and not review.dismissed]
    approvals = sum(
        review.state == "APPROVED" and not (review.stale and rule.ignore_stale_approvals)
        for review in counted
    )
    states = {review.state for review in counted}
    if approvals < rule.required_approvals:
        return f"it has {approvals} of {rule.required_approvals} required approvals"
    if rule.block_on_rejected_reviews and "REQUEST_CHANGES" in states:
        return "a reviewer has requested changes"
    if rule.block_on_official_review_requests and "REQUEST_REVIEW" in states:
        return "a requested review is outstanding"
    return ""


def first_protected(rule: Protection, paths: Sequence[str]) -> str:
    patterns = [compile_glob(each.strip(), "./") for each in rule.protected_file_patterns.lower().split(";")]
    return next((path for path in paths if any(each.fullmatch(path.lower()) for each in patterns)), "")


def opened_by_other_gates(rule: Protection, branch: str, gated: Set[str]) -> bool:
    """Whether a pattern takes another gate's status, and none insists on this gate's."""
    others = [context_of(each, gated) for each in gated - {branch}]
    own = [each for each in _patterns(rule) if any(matches(each, name) for name in own_contexts(branch))]
    return bool(own) and all(any(matches(pattern, other) for other in others) for pattern in own)


def _patterns(rule: Protection) -> list[str]:
    return (rule.status_check_contexts or ["*"]) if rule.enable_status_check else []


def unmet_checks(
    rule: Protection, checks: Sequence[Check], gated: Set[str], workflows: Sequence[str] = ()
) -> tuple[str, str]:
    """Why one that has failed blocks the merge, and why one that has yet to end does.

    Two workflows may report under one name, and then both must pass.
    """
    gates = {name for branch in gated for name in own_contexts(branch)}
    states = [(check.context, check.state) for check in checks if check.context not in gates]
    states += [(name, "success") for name in gates]
    required: list[tuple[str, str]] = []
    for pattern in (*_patterns(rule), *workflows):
        required += [each for each in states if matches(pattern, each[0])] or [(pattern, "pending")]
    unmet = [
        (f"the required check {name} has not passed", state)
        for name, state in required
        if state not in ("success", "skipped")
    ]
    failed = next((why for why, state in unmet if state != "pending"), "")
    return failed, next((why for why, state in unmet if state == "pending"), "")


def matches(pattern: str, text: str) -> bool:
    return bool(compile_glob(pattern).fullmatch(text))


def names_branch(rule: str, branch: str) -> bool:
    """A rule's name is a pattern, or else a branch's name in any case."""
    return rule.casefold() == branch.casefold() or bool(compile_glob(rule, "/").fullmatch(branch))


def compile_glob(pattern: str, separators: str = "") -> re.Pattern[str]:
    r"""Unlike fnmatch's, Gitea's patterns have `{a,b}`, `**` and `\` escapes.

    `*` and `?` stop at `separators`. A malformed pattern matches nothing.
    """
    one = f"[^{re.escape(separators)}]" if separators else "."
    plain = {"**": ".*", "*": f"{one}*", "?": one, "{": "(?:"}
    parts, depth = [], 0
    for token in _TOKEN.findall(pattern):
        if token in plain:
            parts.append(plain[token])
            if token == "{":
                depth += 1
        elif depth and token in ",}":
            parts.append("|" if token == "," else ")")
            if token == "}":
                depth -= 1
        elif token.startswith("["):
            parts.append(re.sub(r"^\[!", "[^", token))
        else:
            parts.append(re.escape(token[-1]))
    try:
        return re.compile("".join(parts), re.S)
    except re.error:
        return re.compile("(?!)")
