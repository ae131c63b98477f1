"""The recipes for pytest, Go and npm. Those for larger tools are in tests/worker/large_tools.py."""

import json
import shutil

import pytest

from tests.cluster.harness import ENVIRONMENT
from tests.recipes import SWITCH, Sample, block, check_on_a_gate, check_on_a_worker
from tests.worker.test_result_caches import compiled, home  # noqa: F401

PYTEST = Sample(
    "pytest",
    "python",
    "tests/test_part%.py::test_adds",
    ("tests/test_part%.py", f"def test_adds(): assert '%' not in open('{SWITCH}').read()"),
    {"conftest.py": block("pytest", "python")},
)
GO = Sample(
    "Go",
    "go",
    "TestAdds%",
    (
        "part%/a_test.go",
        f"""package a
        import ("os"; "strings"; "testing")
        func TestAdds%(t *testing.T) {{
            if off, _ := os.ReadFile("../{SWITCH}"); strings.Contains(string(off), "%") {{ t.Fail() }}
        }}""",
    ),
    {"go.mod": "module m\ngo 1.20\n"},
)
NPM = Sample(
    "npm",
    "jest",
    "sum › adds (part%)",  # noqa: RUF001
    (
        "part%.test.js",
        f"""describe("sum", () => test("adds (part%)", () => {{
            console.log("Jest prints this under a heading, as it does a failure.")
            expect(require("fs").readFileSync("{SWITCH}", "utf8")).not.toContain("%")
        }}))""",
    ),
    {
        "package.json": json.dumps({"name": "sum", "scripts": {"test": "jest"}}),
        "package-lock.json": json.dumps({"lockfileVersion": 3, "packages": {"": {"name": "sum"}}}),
        ".npmrc": "offline=true\nupdate-notifier=false\n",
    },
)


@pytest.fixture(params=[PYTEST, GO, NPM], ids=lambda each: each.tool)
def sample(request, home, monkeypatch):  # noqa: F811
    if request.param is GO:
        shutil.copytree(request.getfixturevalue("compiled"), home / ".cache/go-build")
    monkeypatch.setitem(ENVIRONMENT, "HOME", str(home))
    return request.param


async def test_the_shards_share_the_tests_and_report_on_the_quarantined_ones(tmp_path, sample):
    await check_on_a_worker(tmp_path, sample)


def test_a_gate_lands_a_good_change_and_names_the_test_of_a_broken_one(tmp_path, sample):
    check_on_a_gate(tmp_path, sample)
