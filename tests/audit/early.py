"""The record of a verdict by the short rule. Each default is honest, and any other value is a doctoring."""

from dataclasses import dataclass
from typing import Any

from tests.audit.story import Story

DAY = 86_400


@dataclass
class EarlyVerdict:
    """A change without a pull request fails early, the one behind it lands, and the proof follows."""

    story: Story
    failures: int = 8
    machines: int = 2
    controls: int = 2
    fails_after_a_control: bool = True
    has_passed: bool = False
    has_struck_control: bool = False
    is_awaited: bool = True

    # The types of the records that end it.
    ending: tuple[str, ...] = ("upheld",)
    later_controls: int = 4
    is_control_uncached: bool = True
    is_control_on_its_main: bool = True
    is_the_same_tree: bool = True
    is_in_turn: bool = True
    # A backup holds its builds, and the verdict itself comes back from the origin.
    is_restored: bool = False

    def tell(self) -> None:
        story = self.story
        self._change, behind = story.approve(), story.approve()
        self._main, self._files = story.main, story.files
        failures = [self._ran(self._change, outcome="failed")]
        like = {"like": failures[0]}
        if self.has_passed:
            self._ran(**like)
        if self.has_struck_control:
            self._control(outcome="failed")
        for count in range(1, self.failures - self.fails_after_a_control):
            failures.append(self._ran(outcome="failed", machine=f"m{count}" * (self.machines > 1), **like))
        controls = [self._control() for _ in range(self.controls)]
        if self.fails_after_a_control:
            failures.append(self._ran(outcome="failed", **like))
        passed = self._ran(behind) if self.is_awaited else None
        cited = {"failures": failures, "controls": controls, "control": controls[0]}
        if self.is_restored:
            self._recover(failures[0])
        else:
            story.reject(self._change, failures[0], is_pending=True, whole_results=True, **cited)
            story.land(passed or self._ran(behind), behind)
        self._end(failures[0], controls[0])

    def _recover(self, deciding: int) -> None:
        story, change = self.story, self._change
        planned = next(
            each for each in story.events if each["type"] == "planned" and each["build"] == deciding
        )
        told = {"id": change, "commit": story.commits[change], "state": "failed", "reason": "tests"}
        told |= {
            "build": deciding,
            "confirmation": "pending",
            "failed_on": self._main,
            "ended_at": planned["at"],
        }
        build = {"id": deciding, "job": planned["job"], "planned_at": planned["at"]}
        story.record("restored", next_change=10, next_build=len(story.builds) + 1)
        ending = {"change": told, "build": build, "tree": story.tree(story.builds[deciding][1])}
        story.record("recovered", change=change, ending=ending)
        story.record("caught_up")

    def _end(self, first: int, control: int) -> None:
        story, change = self.story, self._change
        files = story.builds[first][1] | ({} if self.is_the_same_tree else {"one": "more"})
        later = [self._later_control() for _ in range(self.later_controls - self.is_in_turn)]
        deciding = self._ran(
            change, outcome="failed", kind="scout", purpose="proof", base=self._main, files=files
        )
        later += [self._later_control()] * self.is_in_turn
        for type in self.ending:
            if type == "upheld":
                steps = {
                    "first_failure": first,
                    "control": control,
                    "build": deciding,
                    "last_control": later[-1],
                }
                story.record(type, change=change, **steps)
            elif type == "approved":
                story.approve_again(change)
                story.last("approved")["approval"]["retry_of"] = change
            elif type == "a day passes":
                for days in (1.1, 1.2):
                    story.record("drained", machines=[])["at"] += days * DAY
            elif type == "a control fails a day later":
                self._later_control(outcome="failed")
                story.last("build_ended")["at"] += 1.1 * DAY
            elif type == "a change lands a day later":
                story.merge(story.approve())
                story.last("landed")["at"] += 1.1 * DAY
            elif type == "the jobs are edited":
                story.configure("other")
            elif type == "lapsed a day later":
                story.record("lapsed", change=change)["at"] += 1.2 * DAY
            else:
                story.record(type, change=change, passes=[])

    def _control(self, **how: Any) -> int:
        return self._ran(kind="main", purpose="control", subject=self._change, **how)

    def _later_control(self, **more: Any) -> int:
        how = {"purpose": "proof_control", "is_uncached": self.is_control_uncached, "base": self._main}
        id = self._ran(self._change, kind="scout", files=self._files, **how, **more)
        onto = self._main if self.is_control_on_its_main else self.story.main
        probe = {"onto": onto, "is_bare": True, "also_selects": self.story.commits[self._change]}
        self.story.last("extended")["probe"] = probe
        return id

    def _ran(self, *changes: int, machine: str = "", **how: Any) -> int:
        story = self.story
        id = story.build(*changes, **how)
        story.last("started")["seats"][1]["machine"] = machine or "right"
        for event in story.events[-3:-1]:
            event["result"]["seconds"] = 3
        if how.get("outcome") == "failed":
            story.last("shard_ended")["result"]["test"] = "test_it"
            story.last("build_ended")["reason"] = "tests"
        return id
