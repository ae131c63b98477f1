"""Asks a job for named tests. The names are users' text, so they never pass through a shell."""

from tollgate.core.model import Focus

ONLY, FIRST = "TOLLGATE_ONLY_TESTS", "TOLLGATE_FIRST_TESTS"


def variables(focus: Focus | None) -> dict[str, str]:
    """One name a line. A name that can't be written so is left out, and is then never confirmed."""
    tests = [test for test in focus.tests if test.isprintable()] if focus else []
    return {FIRST if focus.then_rest else ONLY: "\n".join(tests)} if focus and tests else {}
