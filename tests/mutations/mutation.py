"""A mutation takes one safety check out of the source. Some test must then fail."""

from pathlib import Path
from typing import NamedTuple

SOURCE = Path(__file__).parents[2] / "src/tollgate"


class Mutation(NamedTuple):
    file: str
    name: str
    code: str
    without: str

    def matches(self) -> bool:
        return (SOURCE / self.file).read_text().count(self.code) == 1

    def applied(self) -> str:
        return (SOURCE / self.file).read_text().replace(self.code, self.without)
