"""A squashed commit, which keeps all that git shows of its originals' authors and messages.

Git reads the originals, as it knows their encodings and where their trailers are. They stay bytes from there.

A branch that merges main after its revert lands all its work again, though its commits count as merged. Its
squash then also keeps the authors and messages of the earlier ones (`landing_again`).
"""

import asyncio
import re
from collections.abc import Sequence
from typing import NamedTuple

from tollgate.git.command import GitFailed
from tollgate.git.commits import LandingStep, one_line, trailers, without_fixup
from tollgate.git.mirror.inspection import MOST_MESSAGE_BYTES
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.trees import differences

# A long-lived branch has ever more squashed commits. The newest so many are looked at.
MOST_COMMITS = 100
_WHOLE, _IN_CONFLICT, _MISSING = range(3)

_FORMAT = "--format=%H%x00%P%x00%an <%ae>%x00%B%x00%(trailers)"
# Nobody's text may pass for one of the gate's trailers. Git sees no trailer below a line of scissors.
_GATES_TRAILER = re.compile(rb"(?i)(?<![^\r\n])(?=tollgate-(?:change|build|gate)[ \t]*:)")
_GATES_LINE = re.compile(rb"(?m)^Tollgate-(?:Change|Build|Gate): .*\n?")
_SCISSORS = re.compile(rb"(?m)^(?=# -{24} >8 -{24}$)")
# This matches a trailer with its continuation lines. A block of trailers may hold some prose too.
_TRAILER = re.compile(rb"(?m)^(?:[A-Za-z0-9-]+[ \t]*:|\(cherry picked from commit ).*(?:\n[ \t].*)*")


async def landing_again(
    mirror: Mirror, main: Main, commit: str, covers: Sequence[str], tree: str
) -> list[str]:
    """The squashes under `commit` of which git finds more in `tree` than on main, oldest first."""
    shown = await mirror.ancestry.between([commit], [main.commit], limit=len(covers) + MOST_COMMITS)
    if not (squashed := [each for each in shown if each not in covers]):
        return []
    found = []
    for squash in await _squashes_of(mirror, main, squashed):
        try:
            before, after = [await _lacking(mirror, each, squash) for each in (main.tree, tree)]
        except GitFailed:
            # Git aborts on some tangles of renames, and a credit is not worth a landing that never ends.
            continue
        if any(after.get(path, _WHOLE) < state for path, state in before.items()):
            found.append(squash)
    return found


async def _squashes_of(mirror: Mirror, main: Main, commits: Sequence[str]) -> list[str]:
    """A commit may have been squashed inside a later one of its branch."""
    since, sought = await mirror.squashes.since(commits[-1], main.history), set(commits)
    # The others stand for merges and pushes from outside.
    approved = [each for each in reversed(since) if not mirror.squashes.is_history(each)]
    graph, found = await mirror.ancestry.between(approved, [main.commit]), []
    for tip in approved:
        brought = [tip]
        for each in brought:
            brought += graph.pop(each, ())
        if not sought.isdisjoint(brought):
            found.append(since[tip])
            sought.difference_update(brought)
    return found


async def _lacking(mirror: Mirror, tree: str, squash: str) -> dict[bytes, int]:
    """The files that picking `squash` onto `tree` would change."""
    objects = mirror.objects
    pair = f"{objects.write_speculative(tree, objects.parents_of(squash))} {squash}\n"
    output = await mirror.git("merge-tree", "--stdin", "--name-only", "--no-messages", stdin=pair.encode())
    _, picked, *conflicts = output.rstrip(b"\0").split(b"\0")
    changed = differences(objects.read_tree, bytes.fromhex(tree), bytes.fromhex(picked.decode()))
    missing = dict.fromkeys((each.path for each in changed if not each.is_directory), _MISSING)
    return missing | dict.fromkeys(conflicts, _IN_CONFLICT)


class _Original(NamedTuple):
    id: str
    is_merge: bool
    author: bytes
    message: bytes
    # The part of `message` that git takes for trailers.
    block: bytes

    @property
    def has_body(self) -> bool:
        """The merge of main that git describes by itself has only comments below its subject."""
        return any(line.strip() and not line.startswith(b"#") for line in self.message.split(b"\n")[1:])

    def unstamped(self) -> "_Original":
        """An earlier squash, without the gate's account of that landing."""
        message, block = (_GATES_LINE.sub(b"", each) for each in (self.message, self.block))
        return self._replace(message=message, block=block)


async def write_squash(mirror: Mirror, main: Main, step: LandingStep, covers: Sequence[str]) -> str:
    """The author of the oldest commit stays the author, and the others are named as co-authors."""
    # Any others are its parents.
    change = step.changes[-1]
    originals = await _read(mirror, [*reversed(covers)] or [change.commit])
    # A message of a million lines takes seconds, so the text is never worked through on the event loop.
    merges = await asyncio.to_thread(
        lambda: [each.id for each in originals if each.is_merge and not each.has_body]
    )
    bare = await _without_edits(mirror, merges)
    own = [each for each in originals if each.id not in bare]
    has_merged = any(each.is_merge for each in originals)
    squashes = await landing_again(mirror, main, change.commit, covers, step.tree) if has_merged else []
    again = [each.unstamped() for each in await _read(mirror, squashes)] if squashes else []
    # What lands again may be a small part of the change, so it leads only where nothing is new.
    leading = own + again or originals[-1:]
    first = next((each for each in leading if not each.is_merge), leading[0])
    own = again + own or leading
    is_the_tips = without_fixup(change.title) == without_fixup(mirror.objects.title_of(change.commit))
    # A title adds nothing if it was only taken from the commit, or leads the message anyway.
    is_needless = is_the_tips and (not change.title_given or [each.id for each in own] == [change.commit])
    title = b"" if is_needless else one_line(change.title).encode()
    message = await asyncio.to_thread(_message, own, first, title, step)
    author = first.author + mirror.objects.author_date_of(first.id)
    return mirror.objects.write_authored(step.tree, main.commit, author, message)


def _message(own: Sequence[_Original], first: _Original, title: bytes, step: LandingStep) -> bytes:
    text, block = _alone(first, title) if len(own) == 1 else _together(own, first, title)
    text = _GATES_TRAILER.sub(b"> ", _SCISSORS.sub(b"> ", text)).rstrip()
    text = text or b"Squash change %d" % step.changes[0].id
    block = _GATES_TRAILER.sub(b"Original-", block).rstrip(b"\n")
    return b"%s\n\n%s%s" % (text, block + b"\n" if block else b"", trailers(step).encode())


async def _without_edits(mirror: Mirror, merges: Sequence[str]) -> set[str]:
    """Returns the merges that git would make by itself. None, if git can't make them again."""
    if not merges:
        return set()
    options = ("--stdin", "--no-walk", "--remerge-diff", "--name-only", "--format=%x00%H")
    try:
        output = await mirror.git("log", *options, stdin="".join(f"{id}\n" for id in merges).encode())
    except GitFailed:
        return set()
    return {entry[:40].decode() for entry in output.split(b"\0")[1:] if not entry[40:].strip()}


async def _read(mirror: Mirror, commits: Sequence[str]) -> list[_Original]:
    asked = "".join(f"{commit}\n" for commit in commits).encode()
    output = await mirror.git("log", "--stdin", "--no-walk=unsorted", "-z", _FORMAT, stdin=asked)
    fields = [iter(output.split(b"\0")[:-1])] * len(_Original._fields)
    # A longer message was approved before the limit came in.
    return [
        _Original(id.decode(), b" " in parents, *(text[:MOST_MESSAGE_BYTES] for text in texts))
        for id, parents, *texts in zip(*fields, strict=True)
    ]


def _alone(original: _Original, title: bytes) -> tuple[bytes, bytes]:
    text = original.message
    if original.block:
        before, _, after = text.rpartition(original.block)
        text = before + after.lstrip(b"\r\n")
    subject, newline, rest = text.partition(b"\n")
    if title.startswith(subject + b" "):
        # A forge's title is often the subject with the pull request's number.
        text = title + newline + rest
    elif title:
        text = b"%s\n\n%s" % (title, text)
    return text, original.block


def _together(own: Sequence[_Original], first: _Original, title: bytes) -> tuple[bytes, bytes]:
    """Each message stays whole. Their trailers are repeated at the end, where git looks for them."""
    messages = [message for each in own if (message := each.message.strip())]
    # The later commits are often corrections of the first.
    subject = (first.message.strip() or b"".join(messages[:1])).partition(b"\n")[0]
    title = title or without_fixup(subject.decode("latin-1")).encode("latin-1")
    found = [trailer for each in own for trailer in _TRAILER.findall(each.block)]
    named = {trailer.lower().rstrip() for trailer in found}
    credits = (b"Co-authored-by: " + each.author for each in own if each.author != first.author)
    lines = dict.fromkeys([*found, *(credit for credit in credits if credit.lower() not in named)])
    return b"\n\n".join([title, *(b"* " + message for message in messages)]), b"\n".join(lines)
