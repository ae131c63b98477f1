"""Tells the address of a server that a job has run itself, such as a registry for its own packages.

A job can't bind a port that one of the machine's services has. So an address on this machine at which the
machine has no service was a job's.
"""

import contextlib
import functools
import ipaddress
import re
import socket

import psutil

from tollgate.worker.sandbox.services import port_services

_URL = re.compile(rb"(?i)http(s?)://(?:[^/\s@\"<\0]{0,200}@)?(\[[\da-f:.]+\]|[\w.-]+)(?::(\d{1,5}))?")


class OwnServers:
    """It asks the machine once, and only if need be."""

    def are_named_in(self, record: bytes) -> bool:
        for is_secure, host, port in set(_URL.findall(record)):
            number = int(port or (443 if is_secure else 80))
            if self.is_this_machine(host.decode()) and number not in self._ports_of_services:
                return True
        return False

    def is_this_machine(self, host: str) -> bool:
        host = host.strip("[]").lower().removesuffix(".")
        with contextlib.suppress(ValueError):
            if (address := ipaddress.ip_address(host)).is_loopback or address.is_unspecified:
                return True
        return host.endswith(".localhost") or host in self._names

    @functools.cached_property
    def _names(self) -> set[str]:
        addresses = (each.address for of_one in psutil.net_if_addrs().values() for each in of_one)
        return {"localhost", socket.gethostname().lower(), *addresses}

    @functools.cached_property
    def _ports_of_services(self) -> set[int]:
        return {int(each.address[1]) for each in port_services() if each.kind == socket.SOCK_STREAM}
