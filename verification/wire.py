"""HTTP in both directions: requests to the gate, and reports from jobs. All of it goes on the tape."""

import http.client
import json
import queue
import random
import ssl
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

from verification.tape import Tape, now

NO_ANSWER = 0
# The request would undo an order, and must say that it came after that.
UNDATED = 428
UNSETTLED = (NO_ANSWER, 503)
RIGHTS = ("viewer", "approver", "admin", "worker", "ci")


class Gate:
    def __init__(self, urls: list[str], tokens: Path, ca: str | None, tape: Tape, deadline: float) -> None:
        self.urls, self._tape, self._deadline = urls, tape, deadline
        files = (tokens / right for right in RIGHTS)
        self._tokens = {file.name: file.read_text().split()[0] for file in files if file.exists()}
        self._tokens["none"] = "wrong"
        self._tls = ssl.create_default_context(cafile=ca)

    def once(self, method: str, path: str, body=None, *, expect=None, right="admin", timeout=8.0, url=None):
        """Asks any coordinator. `expect` lists the right statuses, for the checker."""
        url = url or random.choice(self.urls)
        address = urlsplit(url)
        if address.scheme == "https":
            connection = http.client.HTTPSConnection(address.netloc, timeout=timeout, context=self._tls)
        else:
            connection = http.client.HTTPConnection(address.netloc, timeout=timeout)
        headers = {"Authorization": f"Bearer {self._tokens[right]}", "Content-Type": "application/json"}
        request = {"url": url, "method": method, "path": path, "body": body, "expect": expect, "sent": now()}
        try:
            status = UNDATED
            while status == UNDATED:
                connection.request(method, path, None if body is None else json.dumps(body), headers)
                response = connection.getresponse()
                status, text = response.status, response.read().decode()
                if status == UNDATED:
                    headers["Tollgate-Seen"] = str(json.loads(text)["index"])
            reply = json.loads(text) if "json" in response.getheader("Content-Type", "") else text
        except (OSError, http.client.HTTPException) as error:
            status, reply = NO_ANSWER, repr(error)
        finally:
            connection.close()
        self._tape.write("call", **request, status=status, reply=reply)
        return status, reply

    def settle(self, method: str, path: str, body=None, **options):
        """Repeats a request unchanged until it is answered, as the API asks."""
        delay = 0.2
        while True:
            status, reply = self.once(method, path, body, **options)
            if status not in UNSETTLED:
                return status, reply
            if now() > self._deadline:
                self._tape.write("unanswered", method=method, path=path, body=body, reply=reply)
                return status, reply
            time.sleep(delay)
            delay = min(delay * 1.5, 3)


class JobReports(ThreadingHTTPServer):
    """Takes the jobs' reports, and is the service that their tests need."""

    # Every job of a long chain can start in the same second.
    request_queue_size = 4096

    def __init__(self, listen: str, tape: Tape) -> None:
        host, _, port = listen.rpartition(":")
        super().__init__((host, int(port)), _Report)
        self.tape = tape
        # "up", "down" or "hung".
        self.service = "up"
        self.outage_met = threading.Event()
        # It is down for a job that has one of these files, too.
        self.aimed_at: set[str] = set()
        # A job that has one of these files waits, until that time at most.
        self.held: dict[str, float] = {}
        self.chain_builds: set[int] = set()
        self.failed_in_chain: set[str] = set()
        self.failing_chain_builds: queue.SimpleQueue[int] = queue.SimpleQueue()

    def handle_error(self, *request: object) -> None:
        """A job that is cancelled hangs up in mid-request."""
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(*request)


class _Report(BaseHTTPRequestHandler):
    timeout = 10

    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        held = " ".join(path for path, until in self.server.held.copy().items() if now() < until)
        service = "down" if self.server.aimed_at & set(self.path.split(",")) else self.server.service
        self.wfile.write((held if self.path == "/held" else service).encode())

    def do_POST(self) -> None:
        length = int(self.headers["Content-Length"])
        body = self.rfile.read(length)
        if len(body) < length:
            return  # The job was killed half way.
        report = dict(parse_qsl(body.decode(), keep_blank_values=True))
        numbers = {name: int(report[name]) for name in ("build", "shard", "shards")}
        parsed = {"uptime": float(report["uptime"]), "shown": report.get("shown", "").split()}
        self.server.tape.write("job", **report | numbers | parsed)
        if report["build_kind"] == "chain":
            self.server.chain_builds.add(numbers["build"])
        if (report["outcome"], report["build_kind"]) == ("fail", "chain"):
            self.server.failing_chain_builds.put(numbers["build"])
            self.server.failed_in_chain.add(report["test"])
        if report["outcome"] == "outage":
            self.server.outage_met.set()
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        """The tape has it."""
