"""A git host with LFS. It serves the bare repositories of one folder, and notes what it is asked."""

import base64
import contextlib
import hashlib
import json
import os
import ssl
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

LFS_ATTRIBUTES = "*.bin filter=lfs diff=lfs merge=lfs -text\n"


def pointer(content: bytes, size: int | None = None) -> str:
    oid = hashlib.sha256(content).hexdigest()
    return f"version https://git-lfs.github.com/spec/v1\noid sha256:{oid}\nsize {size or len(content)}\n"


def gitmodules(**urls: str) -> str:
    return "".join(f'[submodule "{path}"]\n\tpath = {path}\n\turl = {url}\n' for path, url in urls.items())


class ContentServer(ThreadingHTTPServer):
    def __init__(self, folder: Path, tls: ssl.SSLContext | None = None) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.folder = folder
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}"
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        # By repository and id.
        self.objects: dict[tuple[str, str], bytes] = {}
        # As USER:PASSWORD. With none, anyone may read.
        self.logins: set[str] = set()
        self.shown: set[str] = set()
        # The paths of the requests that had a login.
        self.signed_in: list[str] = []
        self.downloads: list[str] = []
        self.requests = 0
        # The status of every answer, while it is set.
        self.failing: int | None = None
        # Only requests whose path has this are failed, or redirected.
        self.troubled = ""
        # The status of a redirect, and what takes the place of the repository in its address.
        self.redirect: tuple[int, str] | None = None
        # The status for a wrong login.
        self.denial = 401
        self.storage_url = self.url
        self.actions_key = "actions"
        # The headers that it names for each download.
        self.link_headers: dict[str, str] = {}

    def upload(self, repository: str, content: bytes) -> str:
        self.objects[repository, hashlib.sha256(content).hexdigest()] = content
        return pointer(content)


class _Handler(BaseHTTPRequestHandler):
    server: ContentServer

    def do_GET(self) -> None:
        server = self.server
        server.requests += 1
        body = self._body()
        login = base64.b64decode(self.headers.get("Authorization", "").removeprefix("Basic ")).decode()
        server.shown |= {login, self.headers.get("X-Secret", ""), self.headers.get("Cookie", "")} - {""}
        server.signed_in += [self.path] if login else []
        repository, _, rest = self.path[1:].partition("/")
        challenge = {"WWW-Authenticate": 'Basic realm="git"'}
        if server.failing and server.troubled in self.path:
            self._answer(server.failing, b"", challenge)
        elif server.logins and login not in server.logins:
            said = f"{login or 'nobody'} may not read this".encode()
            self._answer(server.denial if login else 401, said, challenge | {"Content-Type": "text/plain"})
        elif server.redirect and server.troubled in self.path:
            self._answer(server.redirect[0], b"", {"Location": f"{server.redirect[1]}/{rest}"})
        elif rest == "info/lfs/objects/batch":
            objects = [self._describe(repository, each) for each in json.loads(body)["objects"]]
            self._answer(200, json.dumps({"objects": objects}).encode(), {"Content-Type": "application/json"})
        elif rest.startswith("content/"):
            server.downloads.append(oid := rest.removeprefix("content/"))
            self._answer(200, server.objects[repository, oid])
        else:
            self._serve_git(body)

    do_POST = do_GET  # noqa: N815

    def log_message(self, *_: object) -> None:
        pass

    def _body(self) -> bytes:
        if self.headers.get("Transfer-Encoding") != "chunked":
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b""
        while chunk := self.rfile.read(int(self.rfile.readline(), 16) + 2)[:-2]:
            body += chunk
        return body

    def _describe(self, repository: str, asked: dict) -> dict:
        if (repository, asked["oid"]) not in self.server.objects:
            return asked | {"error": {"code": 404, "message": "Object does not exist"}}
        href = f"{self.server.storage_url}/{repository}/content/{asked['oid']}"
        return asked | {
            self.server.actions_key: {"download": {"href": href, "header": self.server.link_headers}}
        }

    def _serve_git(self, body: bytes) -> None:
        path, _, query = self.path.partition("?")
        env = {
            "PATH": os.environ["PATH"],
            "GIT_PROJECT_ROOT": str(self.server.folder),
            "GIT_HTTP_EXPORT_ALL": "1",
            "GIT_PROTOCOL": self.headers.get("Git-Protocol", ""),
            "REMOTE_USER": "anyone",
            "REQUEST_METHOD": self.command,
            "PATH_INFO": path,
            "QUERY_STRING": query,
            "CONTENT_TYPE": self.headers.get("Content-Type", ""),
            "HTTP_CONTENT_ENCODING": self.headers.get("Content-Encoding", ""),
        }
        output = subprocess.run(["git", "http-backend"], input=body, env=env, capture_output=True).stdout
        head, _, content = output.partition(b"\r\n\r\n")
        headers = dict(line.split(": ", 1) for line in head.decode().splitlines())
        self._answer(int(headers.pop("Status", "200")[:3]), content, headers)

    def _answer(self, status: int, body: bytes, headers: dict[str, str] | None = None) -> None:
        self.send_response(status)
        for name, value in {**(headers or {}), "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)


@contextlib.contextmanager
def content_server(folder: Path, tls: ssl.SSLContext | None = None) -> Iterator[ContentServer]:
    with ContentServer(folder, tls) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
