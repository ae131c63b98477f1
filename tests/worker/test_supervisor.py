"""One worker's refusal stops a machine's others only if it is about their settings."""

import subprocess
import sys

import pytest

PROGRAM = """
import os, signal, sys
from tollgate.base.errors import TollgateError
from tollgate.runtime import process

def child():
    with open(sys.argv[1], "a+") as starts:
        starts.write(".")
        step = sys.argv[2:][starts.tell() - 1]
    if step == "refuse":
        raise TollgateError("refused")
    os._exit(1) if step == "die" else os.kill(os.getppid(), signal.SIGTERM)

process.RESTART_SECONDS = 0.05
process.supervise({"worker": child}, {})
"""


@pytest.mark.parametrize(("steps", "status"), [(["refuse"], 1), (["die", "refuse", "stop"], 0)])
def test_only_a_refusal_at_the_first_start_is_final(tmp_path, steps, status):
    done = subprocess.run([sys.executable, "-c", PROGRAM, tmp_path / "starts", *steps], capture_output=True)
    assert done.returncode == status, done.stderr.decode()
