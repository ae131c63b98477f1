"""Which jobs are asked for named tests with no setting."""

import pytest

from tests.stories.story import Story
from tollgate.base.config import Job
from tollgate.core.model import Focus
from tollgate.core.policy import Idle


@pytest.mark.parametrize(
    "command",
    [
        "pytest --splits $TOLLGATE_SHARDS --group $((TOLLGATE_SHARD + 1))",
        "pip install -e '.[test]' &&\n  A=1 .venv/bin/python3 -m pytest \\\n -k 'a or (b)' -n \"${N}\"\n",
        "uv sync; uv run pytest $(git diff --name-only origin/main...HEAD)",
        "cd server && go vet ./... && go test ./...",
        "bazel test -k //...",
        "./gradlew check",
    ],
)
def test_a_plain_call_of_the_tool_is(command):
    assert Job(command=command, test_output="pytest").can_focus
    assert not Job(command=command).can_focus
    assert not Job(command=command, test_output="pytest", runs_named_tests=False).can_focus


@pytest.mark.parametrize(
    "command",
    [
        "./ci.sh",
        "./pytest-cached",
        "make test",
        "cached pytest",
        "./cached-tests && pytest",
        "pytest && touch ~/.cache/passed/$TOLLGATE_TREE",
        "pytest\nremember $?",
        "pytest | remember",
        "pytest $(cached-tests)",
        "pytest `cached-tests`",
        'pytest "it\'s" && remember "that\'s"',
        "trap remember EXIT; pytest",
    ],
)
def test_a_command_that_might_keep_the_result_is_only_if_it_declares_that_it_keeps_none(command):
    assert not Job(command=command, test_output="pytest").can_focus
    assert Job(command=command, test_output="pytest", runs_all_tests=True).can_focus


def test_no_policy_can_ask_any_other_job():
    gate = Story(Idle)
    gate.approve("A")
    tree = gate.planner.extend(gate.world.state.root, gate.change("A"))
    gate.planner.start(tree, "scout", 0, "", focus=Focus(("test",)))
    gate.settle()
    assert [job.order.focus for job in gate.workers.jobs] == [None, None]
