"""All that the gate writes on a pull request. Text from jobs and people goes in code blocks only."""

import re
import time
from collections.abc import Sequence
from itertools import accumulate
from urllib.parse import quote

from tollgate.api.schemas import ChangeView, Story
from tollgate.base.config import ForgeSettings
from tollgate.base.gates import gate_flag
from tollgate.base.wording import MAY_RETURN, NOT_CONFIRMED, failure_cause, named_changes
from tollgate.forge.interface import CommitStatus, Event, Pull
from tollgate.forge.outage_windows import ASK_AGAIN, PLEASE_ASK
from tollgate.forge.terms import left_for_a_check

MOST_STATUS_CHARACTERS = 240
MOST_TESTS = 19
MOST_BLOCK_CHARACTERS = 6000
NOT_QUEUED = "Not queued: "
NOT_LANDED = "What was pushed after that commit has **not** landed."
RETURNS_IF_CLEARED = (
    "If the failure turns out within a day not to be its own, the gate queues it again by itself."
    " To prevent that, comment `/cancel`."
)
PROOF_IS_RUNNING = (
    f"**This verdict is {NOT_CONFIRMED}.** It came before the full proof, so that others need not wait."
    " This comment will say when that proof has confirmed it."
)
PARENTS_PROOF_IS_RUNNING = f"**That failure is {NOT_CONFIRMED}.** Its full proof is still running."
PROOF_IS_COMPLETE = "The full proof has confirmed this verdict."
RETURNS_WITH_ITS_BOTTOM = (
    "What it is built on has left the queue only for a pending check. Once that returns, so may this pull"
    " request, by itself. `/cancel` prevents that."
)
PHASES = {
    "waiting": "Queued",
    "scouting": "Queued",
    "building": "Building",
    "passed": "Passed",
    "failing": "Likely to fail",
    "landing": "Landing",
}
_HAS_PASSED = "the same tree has since passed again and again"
_VOIDING = re.compile(
    r"<!-- tollgate: (answer (?P<refused>\S+) -->\s+\*\*(Not queued|This command does not count)"
    r"|cancelled (?P<cancelled>[^>]+) -->)"
)
_TERMINAL_CODES = re.compile(r"\x1b\[[0-?]*[ -/]*[@-~]|[\x00-\x08\x0b-\x1f\x7f]")


def marker(change: ChangeView) -> str:
    """Opens the comment about the change's present state, so that any later leader can find it."""
    return f"<!-- tollgate: {quote(change.key)} {change.id} {change.state} -->"


def appeal_marker(change: ChangeView, news: str) -> str:
    return f"<!-- tollgate: {news} {quote(change.key)} {change.id} -->"


def answer_marker(command: Event) -> str:
    return f"<!-- tollgate: answer {command.id} -->"


def obstacle_marker(head: str) -> str:
    return f"<!-- tollgate: not queued {head} -->"


def comments_by(account: str, pull: Pull) -> list[Event]:
    return [each for each in pull.events if (each.kind, each.by) == ("comment", account)]


def voided_by(account: str, pull: Pull) -> set[str]:
    """The ids of the requests that the gate's own comments have declared void."""
    matches = filter(None, (_VOIDING.match(each.text) for each in comments_by(account, pull)))
    return {id for match in matches for id in (match["refused"] or match["cancelled"]).split()}


def stage(change: ChangeView) -> str:
    return "Likely to fail" if change.suspect else PHASES[change.phase or "waiting"]


def proof_of(change: ChangeView) -> str:
    """What the comment on a failure says of a proof that follows the verdict."""
    if change.confirmation == "pending":
        return PROOF_IS_RUNNING
    if change.awaits_proof:
        return PARENTS_PROOF_IS_RUNNING
    return PROOF_IS_COMPLETE if change.upheld_by else ""


def outlives_its_proof(comment: str, change: ChangeView) -> bool:
    running = (PROOF_IS_RUNNING, PARENTS_PROOF_IS_RUNNING)
    return any(each in comment for each in running) and proof_of(change) not in running


def is_barred_layer(change: ChangeView) -> bool:
    """Whether it has failed for another change, and will not follow that one back."""
    return change.reason == "parent" and bool(change.no_return)


def waits_its_turn(name: str, cap: int) -> str:
    """It names no position, so a long line costs the forge no writes as it moves."""
    return f"it waits its turn, since class {name} may have only {cap:,} queued at once"


class Messages:
    def __init__(self, dashboard_url: str, settings: ForgeSettings, gate: str | None = None) -> None:
        self._dashboard, self._gate = dashboard_url.rstrip("/"), gate_flag(gate)
        ways = {"approve it": settings.queue_on == "review", "add its label": settings.label}
        self._ways = " or ".join([*(way for way, works in ways.items() if works), "comment `/merge`"])

    def not_queued(self, why: str, *, minor: bool = True) -> CommitStatus:
        """It has a detail only if the reason does not fit in its line."""
        text = f"{NOT_QUEUED}{why}"
        detail = code_block(why) if len(text) > MOST_STATUS_CHARACTERS else ""
        return CommitStatus("pending", _line(text), f"{self._dashboard}/", detail, minor)

    def not_asked(self) -> CommitStatus:
        return self.not_queued(f"when it is ready, {self._ways.replace('`', '')}")

    def progress(self, change: ChangeView, paused: str | None, *, minor: bool) -> CommitStatus:
        text = f"{stage(change)}: position {change.position}"
        text += f". Merging is paused: {paused}" if paused else _expected(change)
        detail = code_block("\n".join(change.evidence)) if change.suspect else ""
        # Even for a suspect: Gitea takes "warning" for a pass, and would unlock its merge button.
        return CommitStatus("pending", _line(text), self._link(change), detail, minor)

    def unconfirmed(self, change: ChangeView) -> CommitStatus:
        detail = (
            f"{PLEASE_ASK} This pull request, or one that it is built on, changed while the gate could not"
            " see it, and a `/cancel` may have been deleted. If it is still to land, comment `/merge`."
            f" Meanwhile {self.name(change)}"
            " keeps its place. Without an answer, it is withdrawn soon after the first one that was asked has"
            " had its turn."
        )
        return CommitStatus("pending", f"{stage(change)}, but {ASK_AGAIN}", self._link(change), detail)

    def ending(self, story: Story) -> CommitStatus:
        change, link = story.change, self._link(story.change)
        detail = "\n\n".join(self._account(story))
        if change.state == "merged":
            return CommitStatus(
                "success", f"Merged as {(change.merged_as or change.commit)[:10]}", link, detail
            )
        if change.state == "withdrawn":
            return CommitStatus("pending", _line(f"Withdrawn: {_withdrawal(change)}"), link, detail)
        if change.confirmation == "overturned":
            since = "its proof could not be completed" if change.lapsed else _HAS_PASSED
            text = f"Overturned: it failed, and {since}"
            return CommitStatus("pending", text, link, self.cleared(change))
        test = _in_brief(_failed_tests(story))
        cause = failure_cause(change.reason or "tests", change.because_of, change.passes_alone)
        cause = change.note if change.note and change.reason in ("conflict", "jobs_file") else cause
        failed = f"Failed, {NOT_CONFIRMED}" if change.awaits_proof else "Failed"
        why = _line(f"{failed}: {f'{test}, as {cause}' if test and change.because_of else test or cause}")
        return CommitStatus("failure", why, link, detail)

    def landed_inside(self, carrier: ChangeView) -> CommitStatus:
        text = f"Merged inside change {carrier.id}, as {(carrier.merged_as or '')[:10]}"
        detail = f"**Merged.** It landed inside {self.name(carrier)}, as {carrier.merged_as}."
        # No build had it alone. Green would open the merge button of any pull request with that head.
        return CommitStatus("pending", text, self._link(carrier), detail)

    def overtaken(self, change: ChangeView, merged_as: str) -> CommitStatus:
        """Words the ending of a change that has come to conflict with its own squash by hand."""
        detail = (
            f"**Merged by hand**, as {merged_as}. Its lines have been edited since, so {self.name(change)}"
            " has ended with a conflict, though it had nothing left to land. Rebase what is built on it."
        )
        return CommitStatus("pending", f"Merged by hand, as {merged_as[:10]}", self._link(change), detail)

    def comment(self, story: Story, *, leaves_out: bool = False) -> str:
        """For a suspect, or a change that has ended. A landing `leaves_out` what was pushed after it."""
        change, parts = story.change, self._account(story)
        if leaves_out:
            parts.append(f"{NOT_LANDED} It needs a new approval, on a pull request that is open.")
        return "\n\n".join([marker(change), *parts])

    def cleared(self, change: ChangeView, *, is_superseded: bool = False) -> str:
        """For a failed change whose verdict was overturned, or that has followed its parents back."""
        again = f"[change {change.retried_as}]({self._dashboard}/#/changes/{change.retried_as})"
        queued = f"It is queued again as {again}, and `/cancel` withdraws it."
        if change.confirmation != "overturned":
            return f"**Queued again.** What {self.name(change)} failed for is back in the queue. {queued}"
        wrong = f"**Overturned.** The failure of {self.name(change)}, commit {change.commit}, "
        if change.lapsed:
            wrong += f"does not stand, since its proof could not be completed: {change.lapsed}."
        else:
            wrong += f"was not its own: {_HAS_PASSED}."
        if change.retried_as:
            return f"{wrong} {queued}"
        if is_superseded:
            return wrong
        why = code_block(_no_return(change))
        return f"{wrong} The gate has not queued it again:\n\n{why}\n\nIf it is still to land, {self._ways}."

    def called_off(self, change: ChangeView) -> str:
        promise = f"**Withdrawn.** The gate will not queue {self.name(change)} again by itself."
        return f"{promise}\n\n{code_block(_no_return(change))}"

    def stays_out(self, change: ChangeView) -> str:
        fact = f"The gate will not queue {self.name(change)} again by itself:"
        return (
            f"**Still failed.** {fact}\n\n{code_block(change.no_return)}\n\nTo queue it again, {self._ways}."
        )

    def advice(self, change: ChangeView) -> str:
        parts = [f"**Jobs that do not vote**, for {self.name(change)}. They decide nothing."]
        for each in change.advice:
            log = f" See [its log]({self._dashboard}/#/builds/{each.build}?shard={each.shard})."
            if each.state in ("waiting", "running"):
                parts.append(f"`{each.job}` has no result yet.")
            else:
                words = {"passed": "passed", "failed": "**failed**"}.get(each.state, "has no result")
                parts.append(f"`{each.job}` {words}.{log if each.build else ''}")
                parts.append(code_block("\n".join(each.tests) or each.note))
        return "\n\n".join(filter(None, parts))

    def acceptance(self, command: Event, change: ChangeView | None, obstacle: str) -> str:
        waiting = f"**Waiting.** It will be queued once this is settled:\n\n{code_block(obstacle)}"
        return f"{answer_marker(command)}\n\n" + (
            f"**Queued** as {self.name(change)}." if change else waiting
        )

    def refusal(self, command: Event, why: str, queued: ChangeView | None) -> str:
        verdict = "**Not queued.**"
        if queued:
            still = f"The pull request is still queued as {self.name(queued)}, and `/cancel` withdraws it."
            verdict = f"**This command does not count.** {still}"
        return f"{answer_marker(command)}\n\n{verdict}\n\n{code_block(why)}"

    def cancellation(self, requests: Sequence[Event]) -> str:
        ids = " ".join(each.id for each in requests)
        return f"<!-- tollgate: cancelled {ids} -->\n\n**Cancelled.** To queue it after all, {self._ways}."

    def not_withdrawn(self, command: Event, change: ChangeView) -> str:
        remedy = f"tollgate withdraw {change.id}{self._gate}"
        how = f"An admin queued it as {self.name(change)}, which only `{remedy}` ends."
        return f"{answer_marker(command)}\n\n**Not withdrawn.** {how}"

    def not_stopped(self, objection: Event, change: ChangeView) -> str:
        landed = f"It has landed as {change.merged_as}, in {self.name(change)}."
        how = f"To undo that, an admin can run `tollgate revert {change.id}{self._gate}`."
        return f"{answer_marker(objection)}\n\n**Not stopped.** {landed} {how}"

    def name(self, change: ChangeView) -> str:
        return f"[change {change.id}]({self._link(change)})"

    def _account(self, story: Story) -> list[str]:
        change, again = story.change, f"To queue it again, {self._ways}."
        subject = f"[Change {change.id}]({self._link(change)}), commit {change.commit},"
        evidence = code_block("\n".join(story.evidence))
        if change.state == "queued":
            parts = [
                f"**Likely to fail.** {subject} keeps its place, and its own build will decide.",
                evidence,
            ]
        elif left_for_a_check(change) and not change.no_return:
            parts = [
                f"**Withdrawn for now.** {subject} has left the queue, so that others can land.",
                code_block(change.note.removeprefix(MAY_RETURN)),
                "It returns by itself, at the back, once that is settled. `/cancel` prevents that.",
            ]
        elif change.state == "withdrawn":
            parts = [f"**Withdrawn.** {subject} will not land.", code_block(_withdrawal(change)), again]
        elif change.state == "failed":
            parts = [f"**Failed.** {subject} {self.cause(story)}", proof_of(change), *self._failure(story)]
            parts += [
                evidence,
                f"Push a fix if it needs one. {again}",
            ]
            if change.may_return:
                parts.append(RETURNS_WITH_ITS_BOTTOM if change.left_for_check else RETURNS_IF_CLEARED)
        else:
            parts = [f"**Merged.** {subject} landed as {change.merged_as or change.commit}."]
            if change.waived_by:
                told = code_block(f"{change.waived_by}: {change.waived_because}")
                parts.append(f"It passed only its own jobs, since an admin waived the branch's:\n\n{told}")
        return list(filter(None, parts))

    def cause(self, story: Story) -> str:
        """Each other change is a link, with its pull request beside it."""
        links = {
            named_changes([each.id]): self.name(each) + (f" (#{each.pull})" if each.pull else "")
            for each in story.causes
        }
        # A note may quote paths, so it follows in a block.
        if (change := story.change).note and change.reason == "conflict":
            return "did not land."
        cause = failure_cause(change.reason or "tests", change.because_of, change.passes_alone)
        linked = re.sub(r"change \d+", lambda name: links.get(name[0], name[0]), cause)
        return f"did not land: {linked}."

    def _failure(self, story: Story) -> list[str]:
        build = next((each for each in story.builds if each.id == story.change.build), None)
        if build is None:
            return [code_block(story.change.note)]
        page = f"{self._dashboard}/#/builds/{build.id}"
        shard = next((each for each in build.shards if each.outcome in ("failed", "timeout")), None)
        if shard is None:
            return [
                code_block("\n".join(build.conflicts) or story.change.note),
                f"See [build {build.id}]({page}).",
            ]
        tests = _failed_tests(story)
        listed = code_block("\n".join(first_few(tests, MOST_TESTS)))
        heading = "The failing tests" if len(tests) > 1 else "The failing test"
        test = [f"{heading}:\n\n{listed}"] if tests else []
        # No mask knows every secret, and a forge shows and mails a comment to many who can't read the log.
        return [*test, f"See [the log of build {build.id}]({page}?shard={shard.shard})."]

    def _link(self, change: ChangeView) -> str:
        return f"{self._dashboard}/#/changes/{change.id}"


def _failed_tests(story: Story) -> list[str]:
    """All that the deciding build names, since nothing tells which of them the job tolerates."""
    deciding = (build for build in story.builds if build.id == story.change.build and build.test)
    named = (test for build in deciding for shard in build.shards for test in (build.test, *shard.tests))
    return list(dict.fromkeys(filter(None, named)))


def first_few(names: Sequence[str], count: int) -> list[str]:
    return [*names[:count], f"and {len(names) - count} more"] if len(names) > count else [*names]


def _in_brief(tests: list[str]) -> str:
    """It leaves half of a status for the cause."""
    fitting = sum(end <= MOST_STATUS_CHARACTERS // 2 for end in accumulate(len(test) + 2 for test in tests))
    return ", ".join(first_few(tests, fitting or 1))


def _withdrawal(change: ChangeView) -> str:
    if change.no_return:
        return _no_return(change)
    return f"{change.note} by {change.withdrawn_by}" if change.withdrawn_by else change.note


def _no_return(change: ChangeView) -> str:
    return f"{change.no_return} by {change.withdrawn_by}" if change.withdrawn_by else change.no_return


def _expected(change: ChangeView) -> str:
    if change.overdue:
        return ", taking longer than usual"
    if not (change.expected_from and change.expected_by):
        return ""
    first, last = time.gmtime(change.expected_from), time.gmtime(change.expected_by + 59)
    day = " on %d %b" if first.tm_yday != last.tm_yday else ""
    since, until = time.strftime(f"%H:%M{day}", first), time.strftime("%H:%M UTC on %d %b", last)
    return f", verdict expected between {since} and {until}"


def _line(text: str) -> str:
    text = " ".join(_TERMINAL_CODES.sub("", text).split())
    if len(text) <= MOST_STATUS_CHARACTERS:
        return text
    text = text[: MOST_STATUS_CHARACTERS - 1]
    # Part of a command may be another command.
    return (text.rpartition("`")[0] if text.count("`") % 2 else text) + "…"


def code_block(text: str) -> str:
    """A code block that `text` can't close, so that it can't mention, link or close anything."""
    text = _TERMINAL_CODES.sub("", text)[-MOST_BLOCK_CHARACTERS:].strip("\n")
    fence = "`" * max([3, *(len(run) + 1 for run in re.findall("`+", text))])
    return f"{fence}text\n{text}\n{fence}" if text else ""
