"""Answers `/try` on a pull request, and reports each try's result there.

A command's id is its try's key, and a marker in each comment shows what has been said. So any leader can
carry on, and no command starts two tries. It sets no status, since a forge might take that for the gate's.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterable

from tollgate.api.tries import TryRequest, TryView
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.forge.interface import Deferred, Event, Forge, Pull, TryService
from tollgate.forge.messages import code_block, comments_by, first_few
from tollgate.forge.report import ANSWER_SECONDS
from tollgate.forge.terms import Terms
from tollgate.forge.timeline import TRY, is_try
from tollgate.forge.troubles import Troubles

_HEADINGS = {"passed": "passed", "failed": "failed", "cancelled": "was cancelled", "lost": "has no result"}
MOST_TESTS = 20

# Anyone may comment, so one look answers only so many.
MOST_ANSWERED = 10
# The last leader may have gone between one of these endings and the telling of it.
RECENT_ENDINGS = 50
MOST_REMEMBERED = 10_000


def try_marker(command: str, news: str) -> str:
    return f"<!-- tollgate: try {command} {news} -->"


class TryMessages:
    """Text from jobs and people goes in code blocks only."""

    def __init__(self, dashboard_url: str) -> None:
        self._dashboard = dashboard_url.rstrip("/")

    def acceptance(self, view: TryView) -> str:
        return f"**Trying** commit {view.commit}, as {self._name(view)}. It runs on spare workers."

    def refusal(self, why: str) -> str:
        return f"**Not tried.**\n\n{code_block(why)}"

    def nothing_to_cancel(self) -> str:
        return "**Nothing was cancelled.** This pull request had no try under way."

    def result(self, view: TryView, head: str) -> str:
        parts = [f"**The try {_HEADINGS[view.state]}.** That is {self._name(view)}, of commit {view.commit}."]
        if view.commit != head:
            parts.append("That commit is **no longer the head** of this pull request.")
        parts.append(code_block(view.summary))
        for what, names in (("The failing tests", view.tests), ("The files in conflict", view.conflicts)):
            if names:
                listed = "\n".join(first_few(names, MOST_TESTS))
                parts.append(f"{what}:\n\n{code_block(listed)}")
        build = view.build
        if build and (failed := [each for each in build.shards if each.outcome in ("failed", "timeout")]):
            # No mask knows every secret, and a forge mails a comment to many who can't read the log.
            parts.append(f"See [the log]({self._dashboard}/#/builds/{build.id}?shard={failed[0].shard}).")
        return "\n\n".join([*parts, "A try lands nothing, and counts for no approval."])

    def _name(self, view: TryView) -> str:
        return f"[try {view.id}]({self._dashboard}/#/tries/{view.id})"


class TryCommands:
    def __init__(
        self, forge: Forge, service: TryService, terms: Terms, messages: TryMessages, troubles: Troubles
    ) -> None:
        self._forge, self._service, self._terms = forge, service, terms
        self._messages, self._troubles = messages, troubles
        self._read: dict[int, Pull] = {}
        self._has_work = asyncio.Event()
        # The pull requests to look at again, and the ended tries that have had their look.
        self.unsettled: set[int] = set()
        self._known_endings: set[int] | None = None
        # A reading may be older than these markers' comments.
        self._written: dict[tuple[int, str], None] = {}
        # By pull request, the commands whose comment waits for room in the forge's limits.
        self._put_off: dict[int, set[str]] = {}

    def note(self, pull: Pull) -> None:
        """Takes each reading. The answers come apart from the queue's, so that no try holds those up."""
        if any(map(is_try, pull.events)) or self._service.has_tries(pull.number):
            self._read[pull.number] = pull
            self._has_work.set()

    def news(self) -> Iterable[int]:
        """The pull requests whose tries have ended since the last call."""
        ended = self._service.ended_on_pulls(time.time() - ANSWER_SECONDS)
        known = {*[*ended][:-RECENT_ENDINGS]} if self._known_endings is None else self._known_endings
        self._known_endings = {*ended}
        return [number for id, number in ended.items() if id not in known]

    async def run(self) -> None:
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            while self._read:
                pull = self._read.pop(next(iter(self._read)))
                self.unsettled.add(pull.number)
                with self._troubles.noting(f"the tries of #{pull.number}"), contextlib.suppress(Deferred):
                    await self._serve(pull)
                    if pull.number not in self._put_off:
                        self.unsettled.discard(pull.number)

    async def _serve(self, pull: Pull) -> None:
        tries, standing = await self._service.of_pull(pull.number), self._forge.standing
        since = max(standing.connected_at, time.time() - ANSWER_SECONDS)
        is_ours = self._terms.answers_commands_on(pull, standing.gated)
        commands = [each for each in pull.events if is_try(each) and each.at >= since and is_ours]
        commands = [each for each in commands if self._terms.key(pull, each) not in tries]
        unanswered = [each for each in commands if not self._has_said(pull, each.id, "ended")]
        # Those that only wait for their comment take the last places, so no number of them holds up another.
        put_off = self._put_off.pop(pull.number, set())
        chosen = sorted(unanswered, key=lambda each: each.id not in put_off)[-MOST_ANSWERED:]
        if waiting := {each.id for each in unanswered if each.id in put_off and each not in chosen}:
            self._put_off[pull.number] = waiting
        mergers = await self._mergers(pull, chosen)
        for command in sorted(chosen, key=unanswered.index):
            await self._answer(pull, command, mergers, tries)
        for key, view in tries.items():
            if view.state in ("waiting", "running") and pull.state != "open":
                view = await self._service.call_off(view.id, f"the pull request was {pull.state}")
            # A pull request that was deleted has no head, and takes no comments.
            if pull.head and view.state in ("waiting", "running"):
                await self._say(pull, key.rpartition("/")[2], "began", self._messages.acceptance(view))
            elif pull.head and (view.ended_at or 0) > time.time() - ANSWER_SECONDS:
                await self._say(pull, key.rpartition("/")[2], "ended", self._messages.result(view, pull.head))

    async def _mergers(self, pull: Pull, commands: list[Event]) -> frozenset[str]:
        if not (commands and self._terms.is_in_play(pull)):
            return frozenset()
        people = self._terms.timeline(pull).speakers | {each.by for each in commands}
        return (await self._forge.ruling(pull, people)).mergers

    async def _answer(
        self, pull: Pull, command: Event, mergers: frozenset[str], tries: dict[str, TryView]
    ) -> None:
        """`tries` is kept up to date."""
        is_cancel = (words := TRY.match(command.text)) and words["cancel"]
        earlier = tries.keys() & {
            self._terms.key(pull, each) for each in pull.events[: pull.events.index(command)]
        }
        live = [key for key in earlier if tries[key].state in ("waiting", "running")]
        # A cancel that worked has no comment of its own, so every later reading finds it unanswered.
        if is_cancel and not live and any(tries[key].state == "cancelled" for key in earlier):
            return
        if why := self._objection(pull, command, mergers):
            text, minor = self._messages.refusal(why), command.by not in mergers
            await self._say(pull, command.id, "ended", text, minor=minor)
        elif is_cancel:
            for key in live:
                tries[key] = await self._service.call_off(tries[key].id, f"{command.by} asked for that")
            # Each that is cancelled says so itself.
            if not any(tries[key].state == "cancelled" for key in earlier):
                await self._say(pull, command.id, "ended", self._messages.nothing_to_cancel())
        else:
            request = TryRequest(commit=pull.head, key=self._terms.key(pull, command))
            try:
                tries[request.key], _ = await self._service.ask(request, command.by, pull.number)
            except Unavailable:
                raise
            except TollgateError as refusal:
                await self._say(pull, command.id, "ended", self._messages.refusal(str(refusal)))

    def _objection(self, pull: Pull, command: Event, mergers: frozenset[str]) -> str:
        if self._has_said(pull, command.id, "began"):
            return "the gate no longer knows that try, as after a restore: comment /try again"
        if pull.state != "open":
            return f"the pull request is {pull.state}"
        if pull.target != self._terms.branch:
            return f"no gate builds on {pull.target}"
        if command.by not in mergers:
            return f"a try needs the right to approve, and {command.by} may not merge into {pull.target}"
        # Anyone who may write can edit another's comment.
        if command.edited:
            return f"{command.by}'s /try was edited: write a new one"
        if not (words := TRY.match(command.text)):
            return "/try goes on a line of its own, with nothing after it but a commit's id, or `cancel`"
        if not (words["cancel"] or self._terms.timeline(pull).is_for_head(command, words["commit"])):
            return f"{command.by}'s /try may not be of {pull.head[:10]}: comment /try {pull.head}"
        return ""

    def _has_said(self, pull: Pull, command: str, news: str) -> bool:
        marker = try_marker(command, news)
        comments = comments_by(self._forge.standing.account, pull)
        return (pull.number, marker) in self._written or any(
            each.text.startswith(marker) for each in comments
        )

    async def _say(self, pull: Pull, command: str, news: str, text: str, *, minor: bool = False) -> None:
        if self._has_said(pull, command, news):
            return
        marker = try_marker(command, news)
        try:
            await self._forge.comment(pull.number, f"{marker}\n\n{text}", minor=minor or news == "began")
        except Deferred:
            self._put_off.setdefault(pull.number, set()).add(command)
            return
        self._written[pull.number, marker] = None
        if len(self._written) > MOST_REMEMBERED:
            del self._written[next(iter(self._written))]
