"""The stand-in's LFS, by the batch API. A fork's objects are kept apart: that is harder on the gate."""

import hashlib
from collections import defaultdict
from collections.abc import Callable

from aiohttp import web

from tests.forge.github.model import APP, REPO
from tests.forge.github.rest import Refusal

FORK = "eve/shop"


class Lfs:
    def __init__(self, login_of: Callable[[web.Request], str]) -> None:
        self._login_of = login_of
        # By repository, then by id. An upload counts only once it has been verified.
        self._objects: defaultdict[str, dict[str, bytes]] = defaultdict(dict)
        self._unverified: dict[str, bytes] = {}
        # The repositories that the App may read.
        self.readable = {REPO}

    def routes(self) -> list[web.RouteDef]:
        routes = [web.get(f"/{FORK}.git/info/refs", self._no_git)]
        for path in (f"/{REPO}.git/info/lfs", f"/{FORK}.git/info/lfs"):
            routes += [
                web.post(f"{path}/objects/batch", self._batch),
                web.get(path + "/objects/{oid}", self._download),
                web.put(path + "/objects/{oid}", self._upload),
                web.post(f"{path}/verify", self._verify),
            ]
        return routes

    async def _no_git(self, _: web.Request) -> web.Response:
        """The stand-in keeps a fork's commits only as the heads of its pull requests."""
        raise Refusal(404, "Not Found")

    def _held(self, request: web.Request) -> dict[str, bytes]:
        repository = request.path[1:].partition(".git/")[0]
        if self._login_of(request) == APP and repository not in self.readable:
            raise Refusal(404, "Not Found")
        return self._objects[repository]

    async def _batch(self, request: web.Request) -> web.Response:
        held, asked, base = self._held(request), await request.json(), request.url.parent.parent
        if len(asked["objects"]) > 100:
            raise Refusal(413, "More than 100 objects")
        for each in asked["objects"]:
            link = {"href": str(base / "objects" / each["oid"])}
            if asked["operation"] == "download":
                absent = {"error": {"code": 404, "message": "Object does not exist"}}
                each |= {"actions": {"download": link}} if each["oid"] in held else absent
            elif each["oid"] not in held:
                each["actions"] = {"upload": link, "verify": {"href": str(base / "verify")}}
        return web.json_response({"objects": asked["objects"]}, content_type="application/vnd.git-lfs+json")

    async def _download(self, request: web.Request) -> web.Response:
        return web.Response(body=self._held(request)[request.match_info["oid"]])

    async def _upload(self, request: web.Request) -> web.Response:
        self._held(request)
        content = await request.read()
        self._unverified[hashlib.sha256(content).hexdigest()] = content
        return web.Response()

    async def _verify(self, request: web.Request) -> web.Response:
        oid = (await request.json())["oid"]
        self._held(request)[oid] = self._unverified[oid]
        return web.Response()
