"""CPU seconds to sign the commits of a full push, in process and by one `ssh-keygen` each, as git does.

python experiments/signing.py
"""

import functools
import os
import subprocess
import tempfile
import time
from collections.abc import Callable

from tollgate.git.signing import Signer

COMMITS, COMMIT = 500, b"tree 0\n\n" + b"m" * 400
KINDS = ("ed25519", "ecdsa", "rsa -b 3072", "rsa -b 4096")


def cpu_seconds(sign: Callable[[], object]) -> float:
    def used() -> float:
        return time.process_time() + os.times().children_user + os.times().children_system

    before = used()
    for _ in range(COMMITS):
        sign()
    return used() - before


def main() -> None:
    for kind in KINDS:
        with tempfile.TemporaryDirectory() as folder:
            key, run = f"{folder}/key", functools.partial(subprocess.run, check=True, capture_output=True)
            run(["ssh-keygen", "-t", *kind.split(), "-N", "", "-f", key])
            ours = functools.partial(Signer(key).sign, COMMIT)
            gits = functools.partial(run, ["ssh-keygen", "-Y", "sign", "-n", "git", "-f", key], input=COMMIT)
            print(f"{kind}: {cpu_seconds(ours):.3f} s in process, {cpu_seconds(gits):.2f} s by ssh-keygen")


if __name__ == "__main__":
    main()
