"""The OpenAPI description, made from the routes and their types."""

import functools
from importlib.metadata import version
from typing import Any

import msgspec

from tollgate.api.schemas import Error
from tollgate.coordinator.http.routes import ROUTES, Route, approve

REF = "#/components/schemas/{name}"


@functools.cache
def openapi() -> dict[str, Any]:
    types = list({kind: None for route in ROUTES for kind in (route.body, route.reply, Error) if kind})
    references, components = msgspec.json.schema_components(types, ref_template=REF)
    content = {
        kind: {"content": {"application/json": {"schema": reference}}}
        for kind, reference in zip(types, references, strict=True)
    }
    paths: dict[str, dict[str, Any]] = {}
    for route in ROUTES:
        responses = {
            "200": {"description": "Done.", **content[route.reply]},
            "4XX": {"description": "A bad request. Nothing was changed.", **content[Error]},
            "503": {"description": "No safe answer now. Send the same request again.", **content[Error]},
        }
        if route.answer is approve:
            responses["201"] = {"description": "Acknowledged.", **content[route.reply]}
        paths.setdefault(route.path, {})[route.method.lower()] = {
            "operationId": route.answer.__name__,
            "summary": route.summary,
            "description": f"Tokens that may send it: {', '.join(route.rights)}.",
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


def _parameters(route: Route) -> list[dict[str, Any]]:
    schema = msgspec.json.schema(route.parameters)["$defs"][route.parameters.__name__]
    return [
        {"name": name, "in": "path" if in_path else "query", "required": in_path, "schema": kind}
        for name, kind in schema["properties"].items()
        for in_path in [f"{{{name}}}" in route.path]
    ]
