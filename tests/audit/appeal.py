"""The record of an overturn and a return. Each default is honest, and any other value is a doctoring."""

from dataclasses import dataclass

from tests.audit.story import Story


@dataclass
class Appeal:
    """A pull request fails, and so does the one on top of it. Both return."""

    story: Story
    has_opening: bool = True
    passes: int = 11
    is_uncached: bool = True
    fails_among_them: bool = False
    is_the_same_tree: bool = True
    # A pass takes 3.
    stops_one_after: float = 2
    is_on_the_same_base: bool = True

    has_pull: bool = True
    is_called_off: bool = False
    is_approved_again: bool = False
    returns_twice: bool = False
    returns_other_work: bool = False
    is_overturned: bool = True
    parent_returns: bool = True

    def tell(self) -> None:
        story = self.story
        failed = story.approve()
        self._as_pull(failed)
        child = story.approve(on=failed)
        self._as_pull(child)
        control = story.build(kind="main", subject=failed)
        story.reject(failed, verdict := story.build(failed, outcome="failed"), control=control, note="")
        story.reject(child, story.orphan(child))
        passes = self._rebuild(failed, verdict)
        if self.is_called_off:
            story.record("called_off", change=failed)
        if self.is_approved_again:
            story.record("withdrawn", change=story.approve_again(failed), note="")
        if self.parent_returns:
            for _ in range(1 + self.returns_twice):
                self._return(failed, overturns=passes * self.is_overturned)
        else:
            story.record("overturned", change=failed, passes=passes)
        self._return(child)

    def _as_pull(self, change: int) -> None:
        self.story.last("approved")["approval"]["pull"] = change if self.has_pull else None

    def _rebuild(self, change: int, verdict: int) -> list[int]:
        story, base = self.story, self.story.main
        files = story.builds[verdict][1] | ({} if self.is_the_same_tree else {"one": "more"})
        story.merge(story.approve())
        base = base if self.is_on_the_same_base else story.main
        how = {"kind": "scout", "purpose": "rebuild", "base": base, "files": files}
        if self.has_opening:
            story.build(change, **how)
        how |= {"is_uncached": self.is_uncached}
        at = story.record("started", build=(stopped := story.plan(change, **how)), seats=[])["at"]
        story.record("build_ended", build=stopped, state="cancelled")["at"] = at + self.stops_one_after
        if self.fails_among_them:
            story.build(change, outcome="failed", **how)
        passes = [story.build(change, **how) for _ in range(self.passes)]
        # The last pass was quiet for a while.
        ending = story.events.pop()
        story.record("symptom_seen", build=passes[-1], symptom={"test": None})
        story.record("build_ended", build=ending["build"], state="passed")
        return passes

    def _return(self, change: int, **fields: list[int]) -> None:
        story = self.story
        story.approve() if self.returns_other_work else story.approve_again(change)
        self._as_pull(change)
        story.last("approved").update(fields)
        story.last("approved")["approval"]["retry_of"] = change
