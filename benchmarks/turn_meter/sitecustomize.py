"""Times the turns of a coordinator's loop in processor seconds, which other load changes little.

Python runs this file at start-up if its folder is on PYTHONPATH. A turn lasts from scheduling a callback
until that runs. Each long one goes to $TURN_METER as a line of JSON, with the stacks that were sampled in it.
"""

import asyncio
import contextlib
import json
import os
import signal
import sys
import time
import traceback
from collections import Counter
from pathlib import Path

SAMPLE_SECONDS = 0.004


class Meter:
    def __init__(self, out: Path, least_seconds: float) -> None:
        self._out, self._least_seconds = out, least_seconds
        self._stacks, self._sampled_at = Counter[str](), time.thread_time()

    def sample(self, _, frame) -> None:
        with contextlib.suppress(RuntimeError):
            if not self._stacks:
                asyncio.get_running_loop().call_soon_threadsafe(self._end_turn)
            codes = [each.f_code for each, _ in traceback.walk_stack(frame)]
            stack = ";".join(each.co_qualname for each in reversed(codes) if "/tollgate/" in each.co_filename)
            self._stacks[stack] += time.thread_time() - self._sampled_at
        self._sampled_at = time.thread_time()

    def _end_turn(self) -> None:
        stacks, self._stacks = self._stacks, Counter()
        if stacks.total() >= self._least_seconds:
            with self._out.open("a") as file:
                file.write(json.dumps(stacks) + "\n")


if "coordinator" in sys.orig_argv:
    meter = Meter(Path(os.environ["TURN_METER"]), float(os.environ.get("TURN_METER_FROM", 0.05)))
    signal.signal(signal.SIGPROF, meter.sample)
    signal.siginterrupt(signal.SIGPROF, False)
    signal.setitimer(signal.ITIMER_PROF, SAMPLE_SECONDS, SAMPLE_SECONDS)
