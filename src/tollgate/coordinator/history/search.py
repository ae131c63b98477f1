"""Finds changes by title, author, commit or id: queued ones in the state, and ended ones in the catalog."""

import json
import re
import sqlite3
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple, Self

from tollgate.coordinator.history.catalog import DIGITS, hashes, searched_address, searched_text, short_ref
from tollgate.core.model import Change

# Fewer digits than these would match by chance in a long history.
COMMIT = re.compile(r"[0-9a-f]{6,64}")
ID = re.compile(r"#?([0-9]{1,15})")
# The text index holds runs of three characters. Anything shorter takes a scan.
INDEXED_LENGTH = 3


class Word(NamedTuple):
    """It matches a change in any of the ways that it can be read."""

    text: str | None
    commit: str | None
    id: int | None


class Search(NamedTuple):
    """A change must match all the words, and `author` must be part of its author's name, or all of it.

    Text with an @ may also be part of the author's address. Other text may not, or a domain would match all.
    """

    words: tuple[Word, ...]
    author: str
    is_whole_name: bool = False

    @classmethod
    def parse(cls, query: str, author: str, *, is_whole_name: bool = False) -> Self:
        texts, words = dict.fromkeys(query.casefold().replace("\0", " ").split()), []
        for text in texts:
            id = ID.fullmatch(text)
            only_id = id and len(texts) == 1 and len(text) < INDEXED_LENGTH
            commit = text[:DIGITS] if COMMIT.fullmatch(text) else None
            wanted = (short_ref(text) or text) if text.startswith("refs/") else text
            words.append(Word(None if only_id else wanted, commit, int(id[1]) if id else None))
        return cls(tuple(words), author.casefold().replace("\0", " "), is_whole_name and bool(author))

    @property
    def narrows(self) -> bool:
        return bool(self.words or self.author)

    def matches(self, change: Change) -> bool:
        title, author = searched_text(change)

        def is_in_address(text: str) -> bool:
            return "@" in text and text in searched_address(change)

        is_in_name = self.author in author or is_in_address(self.author)
        is_its_author = self.author == author if self.is_whole_name else is_in_name
        return is_its_author and all(
            word.id == change.id
            or (word.text and (word.text in title or word.text in author or is_in_address(word.text)))
            or (word.commit and any(each.startswith(word.commit) for each in hashes(change)))
            for word in self.words
        )

    def ended(
        self, db: sqlite3.Connection, offset: int, limit: int, without: Sequence[int] = ()
    ) -> tuple[list[int], int]:
        """One page of ids, latest ending first, and the total. A change that is asked for by id leads."""
        page = {"offset": offset, "limit": limit, "without": json.dumps(without)}
        order = "ended_at DESC, id DESC LIMIT :limit OFFSET :offset"
        left_out = "id IN (SELECT value FROM json_each(:without))"
        if not self.narrows:
            count = f"total - (SELECT count(*) FROM endings WHERE {left_out})"
            (total,) = db.execute(f"SELECT {count} FROM progress WHERE name = 'endings'", page).fetchone()
            found = db.execute(f"SELECT id FROM endings WHERE NOT {left_out} ORDER BY {order}", page)
            return [id for (id,) in found], total
        where, values = self._conditions()
        where += f" AND NOT {left_out}"
        values |= page | {"named": self.words[0].id if self.words else None}
        (total,) = db.execute(f"SELECT count(*) FROM endings WHERE {where}", values).fetchone()
        found = db.execute(
            f"SELECT id FROM endings WHERE {where} ORDER BY id IS :named DESC, {order}", values
        )
        return [id for (id,) in found], total

    def _conditions(self) -> tuple[str, dict[str, object]]:
        conditions, values = [], dict[str, object]()
        for n, word in enumerate(self.words):
            values |= {f"id{n}": word.id, f"commit{n}": word.commit, f"text{n}": word.text}
            by_commit = f"SELECT change FROM commits WHERE digits BETWEEN :commit{n} AND :commit{n} || 'g'"
            ids = f"SELECT :id{n} UNION ALL {by_commit}"
            if not word.text:
                conditions.append(f"id IN ({ids})")
            elif "@" in word.text:
                conditions.append(f"instr(title || ' ' || author || ' ' || address, :text{n})")
            elif len(word.text) < INDEXED_LENGTH:
                conditions.append(f"(id = :id{n} OR instr(title, :text{n}) OR instr(author, :text{n}))")
            else:
                values[f"text{n}"] = _phrase(word.text)
                conditions.append(f"id IN ({ids} UNION ALL SELECT rowid FROM words(:text{n}))")
        if "@" in self.author:
            values["author"] = self.author
            conditions.append("(instr(author, :author) OR instr(address, :author))")
        elif len(self.author) >= INDEXED_LENGTH:
            values["author"] = f"author: {_phrase(self.author)}"
            conditions.append("id IN (SELECT rowid FROM words(:author))")
        elif self.author:
            values["author"] = self.author
            conditions.append("instr(author, :author)")
        if self.is_whole_name:
            values["name"] = self.author
            conditions.append("author = :name")
        return " AND ".join(conditions), values


def _phrase(text: str) -> str:
    """Quoted, so that nothing in it is read as the index's own syntax."""
    return '"' + text.replace('"', '""') + '"'


def _line_of(change: Change) -> str:
    return " ".join([str(change.id), *searched_text(change), searched_address(change), *hashes(change)])


class QueueText:
    """All that can match of the changes in memory, one to a line. Scanning it is the quick way to search."""

    def __init__(self) -> None:
        self._text, self._ids = "", set[int]()

    def matching(self, search: Search, changes: Mapping[int, Change]) -> list[Change]:
        """The queued ones, in order. The search must narrow."""
        if len(self._ids) > 2 * len(changes):
            self._text, self._ids = "", set()
        self._ids |= (new := changes.keys() - self._ids)
        lines = (_line_of(changes[id]) for id in new)
        self._text += "".join(line.replace("\0", " ") + "\0" for line in lines)
        forms = {search.author} if search.author else {str(form) for form in search.words[0] if form}
        likely = (changes[id] for id in {id for form in forms for id in self._holders(form)} if id in changes)
        found = (each for each in likely if each.state == "queued" and search.matches(each))
        return sorted(found, key=lambda each: each.place)

    def _holders(self, form: str) -> Iterator[int]:
        text, end = self._text, 0
        while (found := text.find(form, end)) >= 0:
            start, end = text.rfind("\0", 0, found) + 1, text.index("\0", found)
            yield int(text[start : text.index(" ", start)])
