"""The OpenAPI description, made from the routes and their types."""

import functools
from importlib.metadata import version
from typing import Any, Literal, NamedTuple

import msgspec

from tollgate.api.schemas import (
    Error,
    Gates,
    Me,
    Session,
    SessionRequest,
    SignInRequest,
    SignInStart,
    SignInWays,
)
from tollgate.coordinator.http.routes import READ, ROUTES, Parameters
from tollgate.forge.interface import WEBHOOKS

REF = "#/components/schemas/{name}"


class _Operation(NamedTuple):
    method: str
    path: str
    name: str
    summary: str
    reply: type | None
    rights: tuple[str, ...] = ()
    body: type | None = None
    parameters: type[Parameters] = Parameters


class _Forge(Parameters, frozen=True):
    forge: Literal["gitea", "github"]


# These have handlers of their own, outside `ROUTES`.
_OTHERS = (
    _Operation("GET", "/v1/me", "get_me", "Whose token this is, and its right.", Me, READ),
    _Operation("GET", "/v1/gates", "list_gates", "Every gate. 404 if there is only one.", Gates, READ),
    _Operation("GET", "/v1/sign-in", "get_sign_in", "Whether people can sign in.", SignInWays),
    _Operation("POST", "/v1/sign-in", "begin_sign_in", "Begin a sign-in.", SignInStart, body=SignInRequest),
    _Operation("POST", "/v1/sessions", "finish_sign_in", "Finish a sign-in.", Session, body=SessionRequest),
    _Operation("DELETE", "/v1/sessions", "sign_out", "End the session that this is sent with.", None, READ),
    _Operation("POST", WEBHOOKS + "/{forge}", "notify", "A forge's signed webhook.", None, parameters=_Forge),
)


@functools.cache
def openapi() -> dict[str, Any]:
    routes = [
        _Operation(r.method, r.path, r.answer.__name__, r.summary, r.reply, r.rights, r.body, r.parameters)
        for r in ROUTES
    ]
    routes += _OTHERS
    types = list({kind: None for route in routes for kind in (route.body, route.reply, Error) if kind})
    references, components = msgspec.json.schema_components(types, ref_template=REF)
    content: dict[type | None, dict[str, Any]] = {
        kind: {"content": {"application/json": {"schema": reference}}}
        for kind, reference in zip(types, references, strict=True)
    }
    paths: dict[str, dict[str, Any]] = {}
    for route in routes:
        responses = {
            "200" if route.reply else "2XX": {"description": "Done.", **content.get(route.reply, {})},
            "4XX": {"description": "A bad request. Nothing was changed.", **content[Error]},
            "503": {
                "description": "No safe answer now. Send the same request again, after any `Retry-After`.",
                **content[Error],
            },
        }
        if route.name in ("approve", "revert", "ask_for_try"):
            responses["201"] = {"description": "Acknowledged.", **content[route.reply]}
        if route.name in ("approve", "retry"):
            held = "Its class has no place for it. Send the same request again after `Retry-After`."
            responses["429"] = {"description": held, **content[Error]}
        paths.setdefault(route.path, {})[route.method.lower()] = {
            "operationId": route.name,
            "summary": route.summary,
            "description": f"Tokens that may send it: {', '.join(route.rights)}.",
            **({} if route.rights else {"description": "It needs no token.", "security": []}),
            "parameters": _parameters(route),
            "responses": responses,
            **({"requestBody": content[route.body]} if route.body else {}),
        }
    return {
        "openapi": "3.1.0",
        "info": {"title": "Tollgate", "version": version("tollgate")},
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _parameters(route: _Operation) -> list[dict[str, Any]]:
    schema = msgspec.json.schema(route.parameters)["$defs"][route.parameters.__name__]
    return [
        {"name": name, "in": "path" if in_path else "query", "required": in_path, "schema": kind}
        for name, kind in schema["properties"].items()
        for in_path in [f"{{{name}}}" in route.path]
    ]
