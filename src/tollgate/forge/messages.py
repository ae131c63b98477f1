"""All that the gate writes on a pull request. Text from jobs and people goes in code blocks only."""

import re
import time

from tollgate.forge.interface import CommitStatus
from tollgate.reasons import FAILURES
from tollgate.views import ChangeView, Story

MOST_STATUS_CHARACTERS = 240
MOST_LOG_LINES = 40
MOST_BLOCK_CHARACTERS = 6000
AGAIN = "To queue it again, approve it or comment `/merge`."
PHASES = {
    "waiting": "Queued",
    "scouting": "Queued",
    "building": "Building",
    "passed": "Passed",
    "failing": "A build failed",
    "landing": "Landing",
}
_TERMINAL_CODES = re.compile(r"\x1b\[[0-?]*[ -/]*[@-~]|[\x00-\x08\x0b-\x1f\x7f]")


def marker(change: ChangeView) -> str:
    """Opens the comment about the change's present state, so that any later leader can find it."""
    return f"<!-- tollgate: {change.key} {change.id} {change.state} -->"


def stage(change: ChangeView) -> str:
    return "Likely to fail" if change.suspect else PHASES[change.phase or "waiting"]


class Messages:
    def __init__(self, dashboard_url: str) -> None:
        self._dashboard = dashboard_url.rstrip("/")

    def not_queued(self, why: str) -> CommitStatus:
        return CommitStatus("pending", _line(f"Not queued: {why}"), f"{self._dashboard}/")

    def progress(self, change: ChangeView, paused: str | None) -> CommitStatus:
        text = f"{stage(change)}: position {change.position}"
        if paused:
            text += f". Merging is paused: {paused}"
        elif change.expected_at:
            text += time.strftime(", verdict expected at %H:%M UTC on %d %b", time.gmtime(change.expected_at))
        # Even for a suspect: Gitea takes "warning" for a pass, and would unlock its merge button.
        return CommitStatus("pending", _line(text), self._link(change))

    def ending(self, story: Story) -> CommitStatus:
        change, link = story.change, self._link(story.change)
        if change.state == "merged":
            return CommitStatus("success", f"Merged as {(change.merged_as or change.commit)[:10]}", link)
        if change.state == "withdrawn":
            return CommitStatus("pending", _line(f"Withdrawn: {change.note}"), link)
        test = next((build.test for build in story.builds if build.id == change.build), None)
        return CommitStatus("failure", _line(f"Failed: {test or FAILURES[change.reason or 'tests']}"), link)

    def comment(self, story: Story, head: str) -> str:
        """For a suspect, or a change that has ended. `head` is the pull request's."""
        change = story.change
        subject = f"[Change {change.id}]({self._link(change)}), commit {change.commit},"
        if change.state == "queued":
            parts = [
                f"**Likely to fail.** {subject} keeps its place, and its own build will decide.",
                _block("\n".join(story.evidence)),
            ]
        elif change.state == "withdrawn":
            parts = [f"**Withdrawn.** {subject} will not land.", _block(change.note), AGAIN]
        elif change.state == "failed":
            why = FAILURES[change.reason or "tests"]
            parts = [f"**Failed.** {subject} did not land: {why}.", *self._failure(story), AGAIN]
        else:
            parts = [f"**Merged.** {subject} landed as {change.merged_as or change.commit}."]
            if head != change.commit:
                parts.append("What was pushed after that commit has **not** landed. It needs a new approval.")
        return "\n\n".join(filter(None, [marker(change), *parts]))

    def _failure(self, story: Story) -> list[str]:
        build = next((each for each in story.builds if each.id == story.change.build), None)
        if build is None:
            return [_block(story.change.note)]
        page = f"{self._dashboard}/#/builds/{build.id}"
        shard = next((each for each in build.shards if each.outcome in ("failed", "timeout")), None)
        if shard is None:
            return [
                _block("\n".join(build.conflicts) or story.change.note),
                f"See [build {build.id}]({page}).",
            ]
        test = [f"The failing test:\n\n{_block(build.test)}"] if build.test else []
        log = _block("\n".join(shard.excerpt.splitlines()[-MOST_LOG_LINES:]))
        return [*test, f"From [the log of build {build.id}]({page}?shard={shard.shard}):", log]

    def _link(self, change: ChangeView) -> str:
        return f"{self._dashboard}/#/changes/{change.id}"


def _line(text: str) -> str:
    text = " ".join(_TERMINAL_CODES.sub("", text).split())
    return text if len(text) <= MOST_STATUS_CHARACTERS else text[: MOST_STATUS_CHARACTERS - 1] + "…"


def _block(text: str) -> str:
    """A code block that `text` can't close, so that it can't mention, link or close anything."""
    text = _TERMINAL_CODES.sub("", text)[-MOST_BLOCK_CHARACTERS:].strip("\n")
    fence = "`" * max([3, *(len(run) + 1 for run in re.findall("`+", text))])
    return f"{fence}text\n{text}\n{fence}" if text else ""
