"""Random stacks under random faults, checked against a model of what people asked for.

People act while merging is paused, and the gate follows as fast as it can. It then lands what it may, while
nobody acts, so the model knows exactly what was cleared. STACK_SEEDS names other seeds, as in "1 2 3".
"""

import json
import os
import random
import re
import time
from dataclasses import dataclass, field

import pytest

from tests.cluster.harness import until
from tests.forge.github.model import REPO
from tests.forge.team import PullRequest, seconds_pass
from tests.forge.test_adoption_and_faults import deliver

ROUNDS, ACTS = 4, 18


@dataclass(eq=False)
class Layer:
    pull: PullRequest
    # The commits that it was built on, and its own that it still has. Its head is the last.
    below: set[str]
    own: list[str]
    is_open: bool = True
    is_for_main: bool = True
    is_rejected: bool = False
    # When its head was last asked for, unless that was taken back.
    asked_at: float | None = None
    was_taken_back: bool = False
    commands: list[str] = field(default_factory=list)

    @property
    def head(self) -> str:
        return self.own[-1]

    @property
    def is_cleared(self) -> bool:
        return self.is_open and self.is_for_main and not self.is_rejected and self.asked_at is not None

    def take_back(self) -> None:
        self.asked_at, self.was_taken_back = None, True


class Story:
    def __init__(self, team, seed):
        self.team, self.random = team, random.Random(seed)
        self.layers, self.owners, self.landed = list[Layer](), dict[str, Layer](), set[str]()
        self.is_down = False

    def act(self):
        live = [each for each in self.layers if each.head not in self.landed]
        if len(live) < 3 or self.random.random() < 0.15:
            self.open(self.random.sample(live, min(len(live), self.random.choice((0, 1, 1, 1, 2)))))
            return
        layer = self.random.choice(live)
        acts = {self.approve: 8, self.merge: 4, self.reject: 2, self.cancel: 2, self.push: 3, self.close: 1}
        acts |= {self.retarget: 1, self.withdraw: 2, self.repeat_webhook: 1, self.fault: 2}
        (act,) = self.random.choices([*acts], [*acts.values()])
        if not layer.is_open or not layer.is_for_main:
            act = self.random.choice((self.repeat_webhook, self.retarget if layer.is_open else self.close))
        print(act.__name__, layer.pull.number)
        act(layer)

    def open(self, parents):
        project, name = self.team.project, f"layer-{len(self.layers)}"
        print("open", name, "on", [each.pull.number for each in parents])
        project.git("checkout", "--detach", parents[0].head if parents else project.root)
        for parent in parents[1:]:
            project.git("merge", "--no-edit", parent.head)
        pull = self.team.open(name, on=project.git("rev-parse", "HEAD"))
        below = {commit for each in parents for commit in (*each.below, *each.own)}
        self.layers.append(layer := Layer(pull, below, [pull.commit]))
        self.owners[layer.head] = layer

    def approve(self, layer):
        layer.asked_at, layer.is_rejected = time.time(), False
        layer.pull.review(commit_id=layer.head)

    def merge(self, layer):
        layer.asked_at = time.time()
        layer.commands.append(str(layer.pull.say(f"/merge {layer.head}")))

    def reject(self, layer):
        layer.pull.review(event="REQUEST_CHANGES", commit_id=layer.head)
        layer.is_rejected = True
        layer.take_back()

    def cancel(self, layer):
        layer.pull.say("/cancel", self.team.author)
        layer.take_back()

    def push(self, layer):
        amends, name = self.random.random() < 0.4, f"push-{len(self.owners)}"
        head = layer.pull.push({name: "1"}, on=f"{layer.own.pop()}^" if amends else layer.head)
        layer.own.append(head)
        layer.take_back()
        self.owners[head] = layer

    def close(self, layer):
        layer.is_open = not layer.is_open
        layer.pull.edit(state="open" if layer.is_open else "closed")
        layer.take_back()

    def retarget(self, layer):
        layer.is_for_main = not layer.is_for_main
        layer.pull.edit(base="main" if layer.is_for_main else "release")
        layer.take_back()

    def withdraw(self, layer):
        self.revive()
        for change in layer.pull.changes():
            if change["state"] == "queued":
                asked, (status, _) = time.time(), self.team.api.ask("DELETE", f"/v1/changes/{change['id']}")
                layer.was_taken_back = True
                # The gate may have withdrawn it just before, and queued it again.
                if status == 200 and change["commit"] == layer.head:
                    ended_at = self.team.api.change(change["id"])["ended_at"]
                    layer.asked_at = None if ended_at >= asked else layer.asked_at

    def repeat_webhook(self, layer):
        self.revive()
        team, ends = (
            self.team,
            {"head": {"ref": "old", "sha": layer.pull.commit}, "base": {"ref": "main", "sha": ""}},
        )
        pull = {"number": layer.pull.number, "state": "open", **ends}
        body = json.dumps({"action": "opened", "pull_request": pull, "repository": {"full_name": REPO}})
        secret = (team.gate.folder / "tokens" / f"{team.forge}-webhook").read_text().strip()
        deliver(team.api.urls[0], team.forge, body.encode(), secret)

    def fault(self, _):
        self.random.choice((self.crash, self.crash, self.team.lose_webhooks, self.team.connect))()

    def crash(self):
        """People go on acting, until one of them needs the gate."""
        self.revive()
        self.team.gate.kill("coordinator-1")
        self.is_down = True

    def revive(self):
        if self.is_down:
            self.team.gate.cli("up")
        self.is_down = False

    def land(self):
        self.revive()
        self.team.gate.cli("resume")
        answered = set()
        until(lambda: self.answer_questions(answered) or not self.owed())
        self.team.gate.cli("pause")
        self.team.catch_up()
        before, self.landed = self.landed, self.on_main()
        for commit in self.landed - before:
            owner = self.owners[commit]
            assert owner.is_cleared and commit in owner.own, (
                f"{commit} of #{owner.pull.number} was not cleared"
            )

    def answer_questions(self, answered):
        """Once each, and only for one that may land and whose parents have."""
        landed = self.on_main()
        for layer in [each for each in self.layers if each.is_cleared and each.below <= landed]:
            status = layer.pull.status(layer.head)["description"]
            if "while the gate could not see" in status and (layer.head, status) not in answered:
                answered.add((layer.head, status))
                seconds_pass()
                self.merge(layer)

    def on_main(self):
        self.team.project.git("fetch", "origin", "main")
        return self.owners.keys() & self.team.project.git("rev-list", "FETCH_HEAD").split()

    def owed(self):
        """Whether anything is queued, or was asked for and may land, with no ending since."""
        if self.team.api.status()["queued"]:
            return True
        landed = self.on_main()
        return any(
            not any(
                each["commit"] == layer.head and (each["ended_at"] or 0) > layer.asked_at - 2
                for each in layer.pull.changes()
            )
            for layer in self.layers
            if layer.is_cleared and layer.head not in landed and layer.below <= landed
        )

    def check_answers(self, layer):
        pull, changes = layer.pull, layer.pull.changes()
        if layer.head in self.landed:
            pull.merged(layer.head)
        assert (pull.status(layer.head).get("status") == "success") == (layer.head in self.landed)
        for change in changes:
            assert change["state"] != "withdrawn" or layer.was_taken_back, change["note"]
            assert change["state"] != "failed" or change["reason"] == "parent"
            assert change["state"] != "merged" or change["commit"] in self.landed
        for command in layer.commands:
            opening = f"<!-- tollgate: answer {command} -->"
            # The status, or the comment on a change's ending, is an answer too.
            until(
                lambda opening=opening: (
                    changes
                    or pull.status(layer.head)["description"]
                    or any(opening in each for each in pull.comments())
                )
            )
            answers = [each for each in pull.comments() if opening in each]
            assert len(answers) <= 1
            if "**Not queued.**" in "".join(answers):
                assert not any(each["key"].endswith(f"/{command}") for each in changes)
            for id in re.findall(r"\*\*Queued\*\* as \[change (\d+)", "".join(answers)):
                assert int(id) in [each["id"] for each in changes]


@pytest.mark.parametrize("seed", os.environ.get("STACK_SEEDS", "1").split())
def test_every_commit_that_lands_was_cleared_and_every_request_is_answered_truly(new_team, seed):
    team, story = new_team, Story(new_team, seed)
    if team.forge == "gitea":
        team.protect(block_on_rejected_reviews=True)
    team.start(connected=True)
    team.gate.cli("pause")
    for _ in range(ROUNDS):
        for _ in range(ACTS):
            story.act()
        story.land()
    for layer in story.layers:
        story.check_answers(layer)
    print(len(story.landed), "commits landed, of", len(story.owners))
    assert story.landed
