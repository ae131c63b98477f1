"""Deletes a folder that holds a user's paths."""

import contextlib
import subprocess
from pathlib import Path


def remove_folder(folder: Path) -> None:
    """What can't be deleted stays. `shutil.rmtree` raises on 1,000 levels, and a path may have 2,048."""
    with contextlib.suppress(OSError):
        subprocess.run(["rm", "-rf", "--", folder], stderr=subprocess.DEVNULL, check=False)
