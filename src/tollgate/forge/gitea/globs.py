"""Gitea's patterns. Unlike fnmatch's, they have `{a,b}`, `**` and `\\` escapes."""

import re

_TOKEN = re.compile(r"\\.|\[[^\]]+\]|\*\*|.", re.S)


def matches(pattern: str, text: str) -> bool:
    return bool(compile_glob(pattern).fullmatch(text))


def names_branch(rule: str, branch: str) -> bool:
    """A rule's name is a pattern, or else a branch's name in any case."""
    return rule.casefold() == branch.casefold() or bool(compile_glob(rule, "/").fullmatch(branch))


def compile_glob(pattern: str, separators: str = "") -> re.Pattern[str]:
    """`*` and `?` stop at `separators`. A malformed pattern matches nothing."""
    one = f"[^{re.escape(separators)}]" if separators else "."
    plain = {"**": ".*", "*": f"{one}*", "?": one, "{": "(?:"}
    parts, depth = [], 0
    for token in _TOKEN.findall(pattern):
        if token in plain:
            parts.append(plain[token])
            depth += token == "{"
        elif depth and token in ",}":
            parts.append("|" if token == "," else ")")
            depth -= token == "}"
        elif token.startswith("["):
            parts.append(re.sub(r"^\[!", "[^", token))
        else:
            parts.append(re.escape(token[-1]))
    try:
        return re.compile("".join(parts), re.S)
    except re.error:
        return re.compile("(?!)")
