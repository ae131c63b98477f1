"""Notes when each approval reaches each step of a leader's admission.

Python runs this file at start-up if its folder is on PYTHONPATH. Each approval goes to $APPROVAL_METER as a
line of JSON: its commit, and when each of its phases began, by the machine's steady clock.
"""

import json
import os
import sys
import time
from collections import defaultdict
from pathlib import Path


def meter(out: Path) -> None:
    from tollgate.coordinator.approvals.admission import Admission

    began, submit, file = defaultdict(dict), Admission.submit, out.open("a", buffering=1)

    async def timed_submit(self, vetted, **options):
        request = vetted.request
        phases = began[request.commit] = {"waiting_to_fetch": time.monotonic()}
        answer = await submit(self, vetted, **options)
        file.write(json.dumps([request.commit, phases | {"storing_and_replying": time.monotonic()}]) + "\n")
        return answer

    def note(method_name: str, phase: str) -> None:
        method = getattr(Admission, method_name)

        def timed(self, batch, *arguments):
            for each in batch:
                applicant = each[0] if isinstance(each, tuple) else each
                began[applicant.request.commit][phase] = time.monotonic()
            return method(self, batch, *arguments)

        setattr(Admission, method_name, timed)

    Admission.submit = timed_submit
    note("_fetch", "fetching")
    note("_check_signatures", "surveying_and_waiting_for_a_batch")
    note("_admit", "checking")
    note("_pin_and_record", "pinning")


if "coordinator" in sys.orig_argv:
    meter(Path(os.environ["APPROVAL_METER"]))
