"""SSH keys, commits that git itself signs with them, and a host that requires signatures."""

import subprocess
from pathlib import Path

from tests.git.rig import Host, run_git

REQUIRE_SIGNATURES = """
while read old new ref; do
    [ "$ref" = refs/heads/main ] || continue
    for commit in $(git rev-list $old..$new); do
        git verify-commit $commit 2>/dev/null || { echo "unverified commit $commit" >&2; exit 1; }
    done
done
"""


def new_key(path: Path, *options: str) -> Path:
    command = ["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", str(path), *options]
    subprocess.run(command, check=True)
    return path


def public(key: Path) -> str:
    return key.with_suffix(".pub").read_text()


def trust(repository: Path, *keys: Path) -> None:
    (signers := keys[0].with_name("signers")).write_text("".join(f"* {public(key)}" for key in keys))
    run_git(repository, "config", "gpg.ssh.allowedSignersFile", str(signers))


def signed_copy(repository: Path, commit: str, key: Path) -> str:
    signing = ("-c", "gpg.format=ssh", "-c", "user.email=ann@example.com", "commit-tree", f"-S{key}")
    title = run_git(repository, "log", "-1", "--format=%s", commit)
    return run_git(repository, *signing, "-m", title, "-p", f"{commit}^", f"{commit}^{{tree}}")


def signed_change(host: Host, name: str, key: Path, parent: str | None = None) -> str:
    commit = signed_copy(host.path, host.change(name, parent), key)
    host.git("update-ref", f"refs/heads/signed-{name}", commit)
    return commit
