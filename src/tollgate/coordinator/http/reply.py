"""An answer of the API, which any number of readers may be sent."""

import gzip
from dataclasses import dataclass
from functools import cached_property

from aiohttp import web

LEAST_COMPRESSED_BYTES = 4096


@dataclass
class Reply:
    status: int
    body: bytes
    content_type: str = "application/json"

    @cached_property
    def _compressed(self) -> bytes:
        return gzip.compress(self.body, 3)

    def to(self, request: web.Request) -> web.Response:
        response = web.Response(body=self.body, status=self.status, content_type=self.content_type)
        if len(self.body) >= LEAST_COMPRESSED_BYTES and "gzip" in request.headers.get("Accept-Encoding", ""):
            response.body = self._compressed
            response.headers.update({"Content-Encoding": "gzip", "Vary": "Accept-Encoding"})
        return response
