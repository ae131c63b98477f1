"""GitHub's published OpenAPI, webhook and GraphQL schemas, which scripts/setup.sh unpacks."""

import os
import re
from collections.abc import Mapping
from functools import cache
from pathlib import Path
from typing import Any

import graphql
import jsonschema_rs
import msgspec

from tests.cluster.harness import ROOT

FOLDER = Path(os.environ.get("TOLLGATE_GITHUB_SCHEMAS", ROOT / ".tools" / "github-schemas"))
CLOUD, SERVER, WEBHOOKS = (
    "openapi/api.github.com.json",
    "openapi/ghes-3.19.json",
    "openapi-webhooks/api.github.com.json",
)
_BLANKS = {"string": "x", "integer": 1, "number": 1, "boolean": False, "array": [], "null": None}
_FORMATS = {"date-time": "2030-01-01T00:00:00Z", "uri": "https://example.com/"}


# GitHub sends these, and the pinned schemas lack them.
UNDOCUMENTED = {"require_extra_approval_for_unattributed_changes"}


class Violation(AssertionError):
    pass


@cache
def _document(name: str) -> dict:
    return msgspec.json.decode((FOLDER / name).read_bytes())


@cache
def _resolved(name: str, pointer: str) -> Any:
    node = _document(name)
    for key in pointer.split("/")[1:]:
        node = node[key.replace("~1", "/")]
    return _plain(name, node)


def _plain(name: str, node: Any) -> Any:
    """As JSON Schema, with no references. OpenAPI 3.0 has its own word for null."""
    if isinstance(node, list):
        return [_plain(name, each) for each in node]
    if not isinstance(node, dict):
        return node
    if "$ref" in node:
        return _resolved(name, node["$ref"])
    plain = {key: _plain(name, value) for key, value in node.items() if key not in ("example", "examples")}
    return {"anyOf": [plain, {"type": "null"}]} if plain.pop("nullable", False) is True else plain


def _properties(schema: dict) -> dict:
    found = dict(schema.get("properties", {}))
    for part in (*schema.get("allOf", ()), *schema.get("anyOf", ()), *schema.get("oneOf", ())):
        found = _properties(part) | found
    return found


class Shape:
    def __init__(self, schema: dict, what: str) -> None:
        self._schema, self._what = schema, what
        self._validator = jsonschema_rs.Draft202012Validator(schema)

    def check(self, value: Any) -> Any:
        """Stricter than the schema, which would let a misspelt field pass."""
        for error in self._validator.iter_errors(value):
            raise Violation(f"{self._what}: {error.instance_path}: {error.message[-300:]}")
        self._check_names(self._schema, value)
        return value

    def complete(self, value: Any) -> Any:
        """Adds blanks for all that is required and that the stand-in does not model."""
        return self.check(_filled(self._schema, value))

    def _check_names(self, schema: dict, value: Any) -> None:
        known = _properties(schema)
        if isinstance(value, dict) and known and not schema.get("additionalProperties"):
            if unknown := value.keys() - known.keys() - {*schema.get("required", ()), *UNDOCUMENTED}:
                raise Violation(f"{self._what}: no such field: {unknown}")
            for key in value.keys() & known.keys():
                self._check_names(known[key], value[key])


def _filled(schema: dict, value: Any = ...) -> Any:
    if isinstance(value, list):
        return [_filled(schema.get("items", {}), each) for each in value]
    if value is not ... and not isinstance(value, dict):
        return value
    kinds = schema.get("type", [])
    kinds, options = [kinds] if isinstance(kinds, str) else kinds, schema.get("anyOf") or schema.get("oneOf")
    if value is ... and "enum" in schema:
        return schema["enum"][0]
    if value is ... and {"type": "null"} in (options or ()):
        return None
    if options and "properties" not in schema:
        return _filled(next(each for each in options if each.get("type") != "null"), value)
    if value is ... and kinds and kinds[0] != "object":
        return _FORMATS.get(schema.get("format"), _BLANKS[kinds[0]])
    filled = {} if value is ... else dict(value)
    for part in schema.get("allOf", ()):
        filled = _filled(part, filled)
    for key in {*schema.get("required", ()), *filled}:
        filled[key] = _filled(schema.get("properties", {}).get(key, {}), filled.get(key, ...))
    return filled


class Operation:
    def __init__(self, document: str, method: str, template: str) -> None:
        self._name = f"{method} {template}"
        self._spec = _resolved(document, f"#/paths/{template.replace('/', '~1')}/{method.lower()}")
        body = self._spec.get("requestBody", {}).get("content", {}).get("application/json")
        self._body = body and Shape(body["schema"], f"the request {self._name}")
        self._replies: dict[int, Shape] = {}

    def check_request(self, parameters: Mapping[str, str], body: Any) -> None:
        declared = {each["name"]: each["schema"] for each in self._spec.get("parameters", ())}
        for name, text in parameters.items():
            if name not in declared:
                raise Violation(f"{self._name} has no parameter {name}")
            whole = declared[name].get("type") == "integer" and re.fullmatch(r"\d+", text)
            Shape(declared[name], f"{name} of {self._name}").check(int(text) if whole else text)
        if body is not None:
            self._body.check(body)

    def reply(self, status: int, value: Any) -> Any:
        if status not in self._replies:
            schema = self._spec["responses"][str(status)]["content"]["application/json"]["schema"]
            self._replies[status] = Shape(schema, f"the reply to {self._name}")
        return self._replies[status].complete(value)


operation = cache(Operation)


@cache
def error() -> Shape:
    return Shape(_resolved(CLOUD, "#/components/schemas/basic-error"), "an error")


@cache
def webhook(event: str, action: str) -> Shape:
    name = "-".join(filter(None, [event, action])).replace("_", "-")
    return Shape(
        _resolved(WEBHOOKS, f"#/webhooks/{name}/post/requestBody/content/application~1json/schema"), name
    )


@cache
def graph() -> graphql.GraphQLSchema:
    return graphql.build_schema((FOLDER / "graphql-schema" / "schema.graphql").read_text(), assume_valid=True)


@cache
def query(text: str) -> graphql.DocumentNode:
    document = graphql.parse(text)
    for problem in graphql.validate(graph(), document):
        raise Violation(f"a query: {problem.message}")
    return document
