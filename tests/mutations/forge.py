"""The checks that hold a pull request to its forge's rules."""

from tests.mutations.mutation import Mutation

APPROVERS = "tests/forge/test_approvers.py"
GITHUB = "tests/forge/github/test_github.py::test_"
CLEARANCE = "tests/forge/test_clearance.py::test_"
RULES = "tests/forge/github/test_rules.py::test_"
NEWER = "tests/forge/test_newer_gitea.py"

# The file, the check's name, its code, what stands there without it, and the test that answers for it.
LISTED = (
    (
        "coordinator/service/approvals.py",
        "a token's approval is vetted",
        "pull = await self._vet(request)",
        "pass",
        f"{APPROVERS}::test_a_token_lands_a_pull_request_only_once_its_rules_are_met[github]",
    ),
    (
        "forge/terms.py",
        "a token is on no list of mergers",
        "if ruling.restricted and not",
        "if False and not",
        f"{APPROVERS}::test_a_token_is_nobody_on_a_list_of_those_who_may_merge[github]",
    ),
    (
        "forge/reconciler.py",
        "a token takes no unqueued parent along",
        "obstacle or await self._beneath(pull)",
        "obstacle",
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
        "forge/github/ruling.py",
        "no review decision is no yes",
        "(rules.reviewed or reading.review_decision)",
        "reading.review_decision",
        f"{GITHUB}a_review_decision_that_is_not_a_yes_queues_nothing",
    ),
    (
        "forge/github/checks.py",
        "a check must come from its App",
        "elif app and app not in sources:",
        "elif False:",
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
    (
        "coordinator/landing/lander.py",
        "the forge is asked before a push",
        "if not self._may_land:",
        "if True:",
        f"{CLEARANCE}what_is_closed_moved_or_refused_is_withdrawn_and_the_rest_lands",
    ),
    (
        "coordinator/landing/lander.py",
        "a landing that was called off while the forge was asked is not pushed",
        "        return landing == self._state.landing\n",
        "        return may_land\n",
        f"{CLEARANCE}a_withdrawal_is_taken_while_the_forge_is_being_asked",
    ),
    (
        "forge/clearance.py",
        "a pending pull request is held",
        "elif judged.ruling.pending:",
        "elif False:",
        f"{CLEARANCE}a_pending_check_holds_the_landing_until_it_passes_and_a_new_leader_asks_again",
    ),
    (
        "forge/clearance.py",
        "a hold ends in a withdrawal",
        "answer.refused | overdue",
        "answer.refused",
        f"{CLEARANCE}a_check_that_was_added_and_never_comes_ends_in_a_withdrawal[github]",
    ),
    (
        "forge/clearance.py",
        "a forge that is down clears nothing",
        "answer.waiting or paused",
        "answer.waiting",
        f"{CLEARANCE}a_forge_that_is_down_is_a_pause_which_an_urgent_change_passes[github]",
    ),
    (
        "forge/clearance.py",
        "an outage withdraws nothing",
        "answer.outage = await self._find_outage([*found])",
        "pass",
        f"{CLEARANCE}a_forge_that_is_down_is_a_pause_which_an_urgent_change_passes[github]",
    ),
    (
        "forge/clearance.py",
        "a rule that can't be judged lands nothing",
        "answer.outage = _unjudged([*found.values()])",
        "pass",
        f"{CLEARANCE}a_new_rule_that_the_gate_cannot_judge_pauses_it_and_empties_no_queue",
    ),
    (
        "coordinator/approvals/retry.py",
        "a retry keeps its pull request",
        "self._chosen[commit].pull",
        "None",
        f"{CLEARANCE}an_admins_retry_stays_tied_to_the_pull_request[gitea]",
    ),
    (
        "forge/github/pulls.py",
        "an unreadable pull request is not deleted",
        'pull is None and [(each.type, each.path[1:]) for each in faults] == [("NOT_FOUND", [name])]',
        "pull is None",
        f"{CLEARANCE}one_that_alone_is_unreadable_is_not_taken_for_deleted_and_holds_up_no_other",
    ),
    (
        "forge/github/ruling.py",
        "Copilot needs one more approval",
        "pull.author.casefold() in COPILOT",
        "False",
        f"{RULES}the_default_ruleset_queues_and_asks_one_more_approval_of_copilot",
    ),
    (
        "forge/github/checks.py",
        "a hidden check is looked up",
        "if checks and _is_obscured(pull, checks)",
        "if False",
        f"{RULES}a_forbidden_part_neither_blocks_the_rest_nor_passes_a_check",
    ),
    (
        "forge/github/checks.py",
        "runs of two suites both count",
        "{(each.name, each.suite): each",
        "{(each.name, each.app): each",
        f"{RULES}two_runs_of_one_name_must_both_pass",
    ),
    (
        "forge/github/ruling.py",
        "a twin's request for changes blocks",
        "if is_here and is_twin and",
        "if False and",
        f"{RULES}a_request_for_changes_blocks_every_pull_request_with_that_head",
    ),
    (
        "forge/github/ruling.py",
        "a hidden conversation is not resolved",
        "None in reading.threads.nodes",
        "False",
        f"{RULES}what_is_hidden_is_not_taken_for_a_yes",
    ),
    (
        "forge/timeline.py",
        "a hidden event may be a /cancel",
        'if event.kind == "hidden":',
        "if False:",
        f"{RULES}what_is_hidden_is_not_taken_for_a_yes",
    ),
    (
        "forge/github/events.py",
        "a moved review is not of the head",
        "(index < forced or event.at < arrived)",
        "False",
        f"{RULES}a_review_that_github_moves_to_a_later_head_does_not_queue_that",
    ),
    (
        "forge/reconciler.py",
        "a fork's LFS content is copied",
        "if pull.fork:",
        "if False:",
        "tests/forge/test_forks.py",
    ),
    (
        "forge/clearance.py",
        "a new leader looks for other pull requests",
        "await self._forge.updated(None)",
        "pass",
        f"{CLEARANCE}when_no_pull_request_can_be_read_a_new_leader_pauses_and_withdraws_none[False]",
    ),
)

MUTATIONS = {Mutation(*check): [suite] for *check, suite in LISTED}
