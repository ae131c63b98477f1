"""What a host and the gate's processes on it have used so far, sampled into a file of JSON Lines."""

import contextlib
import time
from collections.abc import Mapping

import msgspec
import psutil

from tollgate.local import processes

FILE = "usage.jsonl"


class ProcessSample(msgspec.Struct):
    # Seconds of processor time: its own, and with all that it has started.
    own_cpu: float
    cpu: float
    mib: int


class Sample(msgspec.Struct, kw_only=True):
    at: float
    host: str
    # Seconds, summed over the host's cores. The kernel handles packets in its soft interrupts.
    computing: float
    networking: float
    on_disk: float
    stolen: float
    idle: float
    sent_bytes: int
    processes: dict[str, ProcessSample]


def take_sample(host: str, running: Mapping[str, psutil.Process]) -> Sample:
    used = {}
    for name, process in running.items():
        with contextlib.suppress(*processes.GONE):
            family = processes.with_descendants([process])
            used[name] = ProcessSample(
                own_cpu=round(sum(process.cpu_times()[:2]), 1),
                cpu=round(sum(sum(each.cpu_times()[:4]) for each in family), 1),
                mib=sum(each.memory_info().rss for each in family) >> 20,
            )
    times, links = psutil.cpu_times(), psutil.net_io_counters(pernic=True)
    return Sample(
        at=time.time(),
        host=host,
        computing=times.user + times.nice + times.system,
        networking=times.softirq + times.irq,
        on_disk=times.iowait,
        stolen=times.steal,
        idle=times.idle,
        # A tunnel's bytes pass two links, so their sum would count those twice.
        sent_bytes=max((each.bytes_sent for name, each in links.items() if name != "lo"), default=0),
        processes=used,
    )
