"""Looks in a CI's definition for tools that would replay a kept result, or select no test, in a control.

Either would hide an outage, and a good change could then fail. No trial can show one, so the text is read.
"""

import re

from tollgate.base.errors import TollgateError
from tollgate.forge.ci_reports import CI_BRANCHES
from tollgate.git.command import GitFailed, Run

_FILES = (
    *(f"{folder}/**" for folder in (".github/workflows", ".github/actions", ".gitea/workflows")),
    *(f"{folder}/**" for folder in (".buildkite", ".circleci", ".woodpecker", ".ci", "ci")),
    *(".gitlab-ci.yml", ".drone.yml", ".woodpecker.y*ml", "azure-pipelines.yml", "Jenkinsfile*"),
    *("Makefile", "[Jj]ustfile", "package.json", ".bazelrc", "*.sh", "scripts/*test*"),
)
# By tool: how it is run, each way to have it run its tests anew, and the way that is advised.
_TOOLS = {
    "Go": (r"\bgo test\b|\bgotestsum\b", r"-count[= ]|-testcache|GOCACHE", "-count=1"),
    "Bazel": (r"\bbazel(isk)? .*\btest\b", r"cache_test_results", "--nocache_test_results"),
    "Gradle": (r"\bgradlew? .*\b(test|check|build)\b", r"--rerun|--no-build-cache", "--rerun-tasks"),
    "Nx": (r"\bnx .*\b(test|affected)\b", r"(?i)skip.?nx.?cache", "NX_SKIP_NX_CACHE=true"),
    "Turborepo": (r"\bturbo .*\btest\b", r"TURBO_FORCE|\bturbo .*--force", "TURBO_FORCE=true"),
    "Pants": (r"\bpants .*\btest\b", r"PANTS_TEST_FORCE|\bpants .*-force", "PANTS_TEST_FORCE=true"),
}
# A trial's garbled files differ from main, so it misses a CI that selects by its diff from main.
_SELECTS = re.compile(
    r"\bnx affected|--affected\b|--changed(-since|Since)?\b|--only-?[Cc]hanged|--filter[= ]\S*\["
    r"|\blerna .*--since"
    r"|\bpaths-filter\b|\bchanged-files\b|\bbazel-diff\b|\btarget-determinator\b|\bgit diff .*--name-only"
)


async def check_caches(git: Run, commit: str) -> str:
    try:
        found = await git(
            "grep", "-hIvE", r"^\s*(#|//)", commit, "--", *(f":(glob){each}" for each in _FILES)
        )
    except GitFailed as error:
        if error.exit_status != 1:
            raise
        return "not checked, as no CI definition is on the branch: see that controls replay no kept results"
    text = found.decode(errors="replace")
    if (selector := _SELECTS.search(text)) and f"{CI_BRANCHES}main" not in text:
        raise TollgateError(
            f"the CI's definition may select tests by the diff ({selector[0]}), and has no case for the"
            f" branches under {CI_BRANCHES}main/, which have main's own files."
            " Have it run every test there, and on the gate's other branches"
        )
    replaying = [
        f"{tool} (use {switch})"
        for tool, (runs, runs_anew, switch) in _TOOLS.items()
        if re.search(runs, text) and not re.search(runs_anew, text)
    ]
    if replaying:
        raise TollgateError(
            "on the branches under tollgate-ci/main/, the CI must run every test anew. Its definition lets"
            f" these replay kept results: {', '.join(replaying)}"
        )
    return "the CI's definition shows no tool that would replay kept results or select tests"
