"""A step is stored only once it has ended, so every leader meets one that outlasts its lease."""

# Python runs this at the start of each process. The record of a landing then takes four leases.
SLOW_LANDINGS = """
import sys, time

if "coordinator" in sys.orig_argv:
    from tollgate.coordinator.leadership import lease
    from tollgate.core.gate import Gate

    def landed(*arguments, usual=Gate.landed):
        until = time.monotonic() + 8
        while time.monotonic() < until:
            pass
        usual(*arguments)

    lease.HELPED_UNTIL, Gate.landed = 1, landed
"""


def test_the_gate_gets_past_a_step_that_outlasts_the_lease(gate, project, tmp_path):
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(SLOW_LANDINGS)
    options = "--repo", project.origin, "--job", gate.job, "--coordinators", 3, "--workers", 2
    gate.cli("up", *options, PYTHONPATH=str(site))
    api = gate.api
    first_epoch = api.status()["epoch"]
    assert api.endings(api.approve(project.branch("a"))) == ["merged"]
    assert api.status()["epoch"] > first_epoch
    gate.check_promises()
