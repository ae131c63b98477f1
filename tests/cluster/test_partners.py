"""The search for a partner, with real merges and a job that tests only the packages that changed."""

import pytest

from tests.cluster.harness import until

# Package `app` needs the file `lib/old`, once `app/uses-old` exists.
SELECTIVE_JOB = (
    "git diff --name-only origin/main...HEAD | grep -q ^app/ || exit 0; "
    "if [ -e app/uses-old ] && grep -q renamed lib/old; then echo FAILED test_app; exit 1; fi; "
)


@pytest.mark.parametrize("method", ["merge", "squash"])
def test_a_partner_is_named_across_a_failover_though_only_its_diff_selects_the_test(gate, method):
    project = gate.project
    project.root = project.branch("start", {"app/main": "1\n", "lib/old": "1\n"})
    project.git("push", "origin", "start:main")
    gate.job = SELECTIVE_JOB + gate.job
    settings = f"[repo]\nmerge_method = '{method}'\n[[jobs]]\ntest_pattern = '^FAILED (?P<test>.+)'\n"
    api = gate.up("--workers", 8, "--coordinators", 2, settings=settings)
    assert api.endings(api.approve(project.branch("earlier"))) == ["merged"]
    gate.hold()
    partner = api.approve(project.branch("uses", {"app/uses-old": "1\n"}))
    between = api.approve(project.branch("between"))
    rename = api.approve(project.branch("rename", {"lib/old": "renamed\n"}))
    until(lambda: any(each["state"] == "failed" for each in api.get(f"/v1/changes/{rename}/story")["builds"]))
    gate.release()
    assert api.endings(partner, between, rename) == ["merged", "merged", "failed"]
    gate.kill(api.status()["leader"])

    change = until(lambda: not (change := api.change(rename))["searching"] and change)
    assert (change["because_of"], change["passes_alone"]) == ([partner], True)
    assert f"fails together with change {partner}" in change["evidence"][-1]
    gate.check_promises()
