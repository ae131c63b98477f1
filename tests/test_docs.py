"""Links in the docs, and pages that code and alerts name, lead somewhere."""

import re
from pathlib import Path

ROOT = Path(__file__).parent.parent
FOLDERS = ("docs", "journal", "deploy", "experiments", "tests", "verification")
PAGES = [*ROOT.glob("*.md"), *(page for folder in FOLDERS for page in (ROOT / folder).rglob("*.md"))]


def prose(page: Path) -> str:
    return re.sub(r"(?s)```.*?```", "", page.read_text())


def resolves(link: str, page: Path) -> bool:
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    if not (target.exists() and anchor):
        return target.exists()
    headings = re.findall(r"(?m)^#+ (.*)", prose(target))
    return anchor in {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_resolves():
    links = [(page, link) for page in PAGES for link in re.findall(r"\]\((?!https?:)(\S+?)\)", prose(page))]
    assert links
    assert [(page, link) for page, link in links if not resolves(link, page)] == []


def test_every_page_that_code_or_an_alert_names_exists():
    files = [*(ROOT / "src").rglob("*.py"), *(ROOT / "deploy").rglob("*.*")]
    pattern = r"\b(?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?"
    named = [(file, link) for file in files for link in re.findall(pattern, file.read_text())]
    assert named
    assert [(file, link) for file, link in named if not resolves(link, ROOT / "README.md")] == []


def test_every_page_is_in_its_index():
    for pattern, index in (("docs/**/*.md", "README.md"), ("journal/*.md", "journal/README.md")):
        listed = {Path(link).name for link in re.findall(r"\]\((\S+?\.md)", (ROOT / index).read_text())}
        assert {page.name for page in ROOT.glob(pattern)} - listed <= {"README.md"}


def test_every_module_that_a_design_page_names_exists():
    pattern = r"`([a-z_]+/[\w/]*(?:\.py)?)`"
    named = {
        name for page in (ROOT / "docs/design").glob("*.md") for name in re.findall(pattern, prose(page))
    }
    assert named
    places = (ROOT, ROOT / "src/tollgate")
    missing = {name for name in named if not any((place / name).exists() for place in places)}
    assert missing <= {"origin/main", "refs/tollgate/"}
