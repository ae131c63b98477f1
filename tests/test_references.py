"""The references of keys, commands and requests say what the code says."""

import re

import click
import pytest

from scripts import references
from tollgate.coordinator.http.openapi import openapi


@pytest.mark.parametrize("page", references.PAGES, ids=lambda page: page.name)
def test_the_page_is_up_to_date(page):
    assert page.read_text() == references.filled_in(page), "run `python scripts/references.py`"


def test_the_pages_have_a_place_for_every_table_and_for_the_commands():
    places = [
        part[2] for page in references.PAGES for part in references.GENERATED.finditer(page.read_text())
    ]
    assert sorted(places) == sorted([*references.config_tables(), "commands"])


def test_a_key_does_not_take_the_description_of_the_one_above_it():
    text = references.ANNOTATED_FILE.read_text().replace("# The branch that the gate guards.\n", "")
    with pytest.raises(references.Undescribed, match=r"repo\.branch"):
        references.describe_table("repo", references.read_comments(text))


@pytest.mark.parametrize("text", [None, "[default: merge]", "how it merges"])
def test_an_option_needs_a_sentence(text):
    command = click.Command("merge", params=[click.Option(["--method"], help=text)])
    with pytest.raises(references.Undescribed, match="--method"):
        references.option_rows(click.Context(command, info_name="merge"))


def test_the_page_of_the_api_lists_every_request_with_its_fields():
    def fields(operation):
        in_query = {each["name"] for each in operation["parameters"] if each["in"] == "query"}
        if "requestBody" not in operation:
            return in_query
        name = operation["requestBody"]["content"]["application/json"]["schema"]["$ref"].rpartition("/")[2]
        body = openapi()["components"]["schemas"][name]
        return {each if each in body["required"] else f"{each}?" for each in body["properties"]}

    served = {
        f"{method.upper()} {path.removeprefix('/v1')}": fields(operation)
        for path, operations in openapi()["paths"].items()
        for method, operation in operations.items()
    }
    page = (references.ROOT / "docs/reference/api.md").read_text()
    rows = re.findall(r"(?m)^\| `([A-Z]+ /\S+)` \|.*\|(.*)\|$", page)
    assert {request: set(re.findall(r"`(\S+)`", listed)) for request, listed in rows} == served
