"""Recursion of any depth. A path may have 2,048 parts, and Python's own stack ends at 1,000 calls."""

from collections.abc import Generator
from typing import Any, TypeVar

T = TypeVar("T")
# A recursive function that writes `yield f(...)` where it would call itself.
Recursive = Generator[Any, Any, T]


def run_recursive(call: Recursive[T]) -> T:
    stack: list[Recursive[Any]] = [call]
    result: Any = None
    try:
        while stack:
            try:
                stack.append(stack[-1].send(result))
                result = None
            except StopIteration as returned:
                stack.pop()
                result = returned.value
    finally:
        for unfinished in reversed(stack):
            unfinished.close()
    return result  # type: ignore[no-any-return]
