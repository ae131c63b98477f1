"""Drops packets, only ever in a network namespace that this process made. It needs root, `ip` and `nft`."""

import contextlib
import ctypes
import os
import subprocess
from urllib.parse import urlsplit

CLONE_NEWNET = 0x40000000
_is_private = False


def make_private() -> None:
    """Call it before any thread starts. The gate and the jobs then share a loopback of their own."""
    global _is_private
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise SystemExit(f"a partition needs a network namespace: {os.strerror(ctypes.get_errno())}")
    _is_private = True
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def _nft(script: str) -> None:
    if not _is_private:
        raise RuntimeError("this network is not the trial's own")
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


@contextlib.contextmanager
def unreachable(nodes: list[dict], percent: int = 100):
    """Connections to these nodes lose that share of their packets, both ways. Those that they open don't."""
    ports = ", ".join(str(urlsplit(node["url"]).port) for node in nodes)
    dice = f"numgen random mod 100 < {percent}" if percent < 100 else ""
    rules = "".join(f"tcp {end} {{ {ports} }} {dice} drop\n" for end in ("dport", "sport"))
    _nft(f"table ip trial {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")
    try:
        yield
    finally:
        _nft("delete table ip trial\n")
