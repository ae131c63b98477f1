"""Why a change failed, in the words that the command line and a pull request both use."""

FAILURES = {
    "tests": "its tests failed",
    "timeout": "its tests ran out of time",
    "conflict": "it conflicts with what has landed",
    "parent": "a change that it depends on did not land",
}
