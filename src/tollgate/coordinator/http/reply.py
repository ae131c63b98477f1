"""An answer of the API, which any number of readers may be sent."""

import asyncio
import gzip
from dataclasses import dataclass

from aiohttp import hdrs, web

LEAST_COMPRESSED_BYTES = 4096
# To compress this much takes a millisecond.
LEAST_BYTES_FOR_A_THREAD = 64 * 2**10


@dataclass
class Reply:
    status: int
    body: bytes
    content_type: str = "application/json"
    retry_after: str | None = None
    _compressed: bytes | None = None

    async def prepare_for(self, request: web.Request) -> None:
        """So that `to` does not hold up the loop."""
        if len(self.body) >= LEAST_BYTES_FOR_A_THREAD and _takes_gzip(request):
            await asyncio.to_thread(self._compress)

    def to(self, request: web.Request) -> web.Response:
        response = web.Response(body=self.body, status=self.status, content_type=self.content_type)
        if self.retry_after:
            response.headers[hdrs.RETRY_AFTER] = self.retry_after
        if len(self.body) >= LEAST_COMPRESSED_BYTES and _takes_gzip(request):
            response.body = self._compress()
            response.headers.update({"Content-Encoding": "gzip", "Vary": "Accept-Encoding"})
        return response

    def _compress(self) -> bytes:
        self._compressed = self._compressed or gzip.compress(self.body, 3)
        return self._compressed


def _takes_gzip(request: web.Request) -> bool:
    return "gzip" in request.headers.get("Accept-Encoding", "")
