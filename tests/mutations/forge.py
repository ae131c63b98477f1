"""The checks that hold a pull request to its forge's rules."""

from tests.mutations.mutation import Mutation

APPROVERS = "tests/forge/test_approvers.py"
GITHUB = "tests/forge/github/test_github.py::test_"
NEWER = "tests/forge/test_newer_gitea.py"

# The file, the check's name, its code, what stands there without it, and the test that answers for it.
LISTED = (
    (
        "coordinator/leadership/service.py",
        "a token's approval is vetted",
        "pull = await self.vet(request)",
        "pass",
        f"{APPROVERS}::test_a_token_lands_a_pull_request_only_once_its_rules_are_met[github]",
    ),
    (
        "forge/reconciler.py",
        "a token is on no list of mergers",
        "if ruling.restricted and not",
        "if False and not",
        f"{APPROVERS}::test_a_token_is_nobody_on_a_list_of_those_who_may_merge[github]",
    ),
    (
        "forge/reconciler.py",
        "a token takes no unqueued parent along",
        "_forbids(timeline, ruling) or await self._beneath(pull)",
        "_forbids(timeline, ruling)",
        f"{APPROVERS}::test_only_an_admin_lands_what_no_pull_request_allows[github]",
    ),
    (
        "forge/timeline.py",
        "a request before a push is void",
        "            and not pushed\n",
        "",
        "tests/forge/test_timeline.py",
    ),
    (
        "forge/gitea/rules.py",
        "an unknown release blocks",
        "if not (_KNOWN_VERSION.match(version) or accepted):",
        "if False:",
        "tests/forge/test_gitea_rules.py",
    ),
    ("forge/gitea/rules.py", "an unknown rule blocks", "if rule.unknown:", "if False:", NEWER),
    (
        "forge/gitea/code_owners.py",
        "a code owner must approve",
        "if path and others and",
        "if False and",
        NEWER,
    ),
    (
        "forge/github/rules.py",
        "no review decision is no yes",
        "(rules.reviewed or reading.review_decision)",
        "reading.review_decision",
        f"{GITHUB}a_review_decision_that_is_not_a_yes_queues_nothing",
    ),
    (
        "forge/github/rules.py",
        "a check must come from its App",
        "if app and app not in latest:",
        "if False:",
        f"{GITHUB}a_required_check_counts_only_from_its_app_and_in_its_latest_run",
    ),
    (
        "forge/github/rules.py",
        "an unknown rule blocks",
        "elif rule.type not in _HARMLESS:",
        "elif False:",
        f"{GITHUB}a_rule_that_the_gate_cannot_judge_is_not_landed_past",
    ),
    (
        "forge/github/events.py",
        "a push is placed by its time",
        "sum(each.at <= pushed for each in events)",
        "0",
        "tests/forge/test_adoption_and_faults.py::test_what_happens_while_the_gate_is_down_is_acted_on_once[github]",
    ),
)

MUTATIONS = {Mutation(*check): [suite] for *check, suite in LISTED}
