"""What the gate writes on a pull request about a try. Text from jobs and people goes in code blocks only."""

from tollgate.api.tries import TryView
from tollgate.forge.messages import code_block

_HEADINGS = {"passed": "passed", "failed": "failed", "cancelled": "was cancelled", "lost": "has no result"}
MOST_TESTS = 20


def try_marker(command: str, news: str) -> str:
    return f"<!-- tollgate: try {command} {news} -->"


class TryMessages:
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
            more = [f"and {len(names) - MOST_TESTS} more"] * (len(names) > MOST_TESTS)
            listed = "\n".join([*names[:MOST_TESTS], *more])
            parts += [f"{what}:\n\n{code_block(listed)}"] if names else []
        build = view.build
        if build and (failed := [each for each in build.shards if each.outcome in ("failed", "timeout")]):
            # No mask knows every secret, and a forge mails a comment to many who can't read the log.
            parts.append(f"See [the log]({self._dashboard}/#/builds/{build.id}?shard={failed[0].shard}).")
        return "\n\n".join([*parts, "A try lands nothing, and counts for no approval."])

    def _name(self, view: TryView) -> str:
        return f"[try {view.id}]({self._dashboard}/#/tries/{view.id})"
