import atexit
import os
import shutil
import tempfile
from pathlib import Path

import pytest

# Gates are remembered there for as long as their tokens exist, and each slows the start of every job.
STATE = os.environ["XDG_STATE_HOME"] = tempfile.mkdtemp(prefix="tollgate-state-")
atexit.register(shutil.rmtree, STATE, ignore_errors=True)


@pytest.fixture(autouse=True)
def forget_earlier_gates():
    for listing in Path(STATE).glob("tollgate/private/*"):
        listing.unlink(missing_ok=True)
