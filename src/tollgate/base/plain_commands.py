"""Recognises a job's command that calls its test tool directly, and does nothing with the result.

A script around the tool might keep the pass of a short run, and replay it for a whole one.
"""

import re

# What only makes up an argument. The innermost go first.
_ARGUMENT = re.compile(r"""'[^']*'|"[^"$`\\]*"|\$\(\([^()]*\)\)|\$\(git [^()'"|;&]*\)|\$\{?\w+\}?""")
_STEP = re.compile(
    r"""\s*(\w+=\S*\ +)*((uv|poetry)\ run\ +)?(\S*/)?
    ( cd | (python[\d.]*\ -m\ )?(pytest|pip\ install) | uv\ sync | poetry\ install
    | go\ (test|vet|build|mod) | bazel(isk)? | gradlew?
    )(\ .*)?""",
    re.VERBOSE,
)


def only_runs_its_tool(command: str) -> bool:
    command, count = command.replace("\\\n", " "), 1
    while count:
        command, count = _ARGUMENT.subn("_", command, count=1)
    steps = re.split(r"&&\s*|[;\n]\s*", command.strip())
    return all(_STEP.fullmatch(step) and not re.search(r"""[|&()`"'\\]""", step) for step in steps)
