import re
from pathlib import Path

import tollgate


def test_no_group_is_repeated_possessively():
    """Debian 12's Python 3.11.2 keeps part of a failed repeat. An atomic group means the same, and works."""
    possessive = re.compile(r"(?<!\\)\)(?:[*+?]|\{[%\w]*,[%\w]*\})\+")
    files = Path(tollgate.__file__).parent.rglob("*.py")
    assert [file.name for file in files if possessive.search(file.read_text())] == []
