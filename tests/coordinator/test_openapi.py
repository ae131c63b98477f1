from unittest import mock

from tollgate.coordinator.http.openapi import openapi
from tollgate.coordinator.http.server import Api


async def test_every_request_of_the_api_is_described(site):
    routes = Api(mock.Mock(config=site.config), mock.Mock()).app.router.routes()
    served = {(each.method.lower(), each.resource.canonical) for each in routes if each.method != "HEAD"}
    described = {(method, path) for path, methods in openapi()["paths"].items() for method in methods}
    # The front of several gates answers that one itself.
    assert described == {each for each in served if each[1].startswith("/v1/")} | {("get", "/v1/gates")}
    assert "201" in openapi()["paths"]["/v1/changes/{id}/revert"]["post"]["responses"]
