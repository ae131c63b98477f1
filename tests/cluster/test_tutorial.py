"""The tutorial's commands, exactly as it gives them."""

import re
import shlex

from tests.cluster.harness import ROOT, TOLLGATE, run, tollgate


def test_the_tutorial_merges_fails_and_merges_again(tmp_path):
    blocks = re.findall(r"(?s)```sh\n(.*?)```", (ROOT / "docs/guide/tutorial.md").read_text())
    script = "".join([f'tollgate() {{ {shlex.join(TOLLGATE)} "$@"; }}\n', *blocks])
    try:
        printed = run(["sh", "-ec", script], cwd=tmp_path).stdout
    finally:
        tollgate("down", "--dir", tmp_path / "gate", status=None)

    for line in ("Change 1 merged as", "Change 2 failed", "the greeting is wrong", "Change 3 merged as"):
        assert line in printed
    assert "grep hello" in run(["git", "show", "main:test.sh"], cwd=tmp_path / "gate/origin.git").stdout
