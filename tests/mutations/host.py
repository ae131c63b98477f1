"""The checks against a git host that lags or goes back, and those on what a landing's commits say."""

from tests.mutations.mutation import Mutation

LAGS, GOES_BACK = "tests/git/test_replicas.py", "tests/coordinator/test_host_goes_back.py"
PULLS = "tests/coordinator/test_restore_after_pull.py"

LISTED = {
    ("git/origin/replicas.py", LAGS): [
        ("a surprising fetch is put to the primary", "await self._ask_primary(shown), time", "shown, time"),
        ("so is the one after a push in doubt", " and not self._has_pushed_unseen", ""),
        ("an older fence gets time", "if is_late or not (shown.fence and", "if True or not (shown.fence and"),
        ("pins come from a current fetch", "if not pins and all(", "if all("),
        ("main does not go back unconfirmed", " or not await self._holds_known_main(shown)", ""),
        ("a replica confirms no pin", "if not mirror.has_lagged:", "if True:"),
    ],
    ("git/origin/dry_run.py", "tests/git/test_landing.py"): [
        ("a dry run's origin refuses a write", 'raise PushRefused("a dry run pushes nothing")', "pass"),
        ("and tries no push", "check_key = check_landing = drop_leftovers = check", "pass"),
    ],
    ("coordinator/landing/lost_merges.py", GOES_BACK): [
        ("a new leader notices lost endings", " or await self._lacks_endings(lost)", ""),
        ("a forced push is not undone", "if not (fence_was_set_back or", "if not (True or"),
        ("nor is one that deletes the fence", "if not fence_was_missing and await", "if await"),
        (
            "nor one past what the fence knew",
            "(not left_at or await self._holds(main.commit, left_at))",
            "True",
        ),
        ("putting back overwrites nothing", "return is_behind and (", "return ("),
        ("lost squashes stay known", "await self._origin.put_back(self._engine.mark, tip, vouch)", "pass"),
        ("a promoted change ends no search", " and _landed_in_its_turn(each)", ""),
    ],
    ("coordinator/landing/takeover.py", GOES_BACK): [
        (
            "lag is no reason to move the fence",
            "if not isinstance(error, Lagging):\n            self._must",
            "if True:\n            self._must",
        ),
        ("a lost push from outside is noticed", "self._fence_was_lost = True", "pass"),
        ("so are pushes lost during a restore", "time.\n            await self._mend()", "time."),
    ],
    ("core/pausing/pauses.py", GOES_BACK): [
        ("lost merges stop landings", '"lost_merges": Stops.DECISIONS', '"lost_merges": Stops.NOTHING'),
    ],
    ("audit/git_checks.py", GOES_BACK): [("a lost merge is a breach", "self._lost_merges(grafted)", "pass")],
    ("git/origin/landings.py", PULLS): [
        ("another gate's landing is not ours", ' and each.gate in ("", gate)', ""),
        ("nor is every unnamed one", "each.gate or any(", "True or any("),
    ],
    ("git/origin/landing_commits.py", "tests/git/test_skip_tags.py"): [
        (
            "a tag silences no neighbour",
            "_write(mirror, main, steps, needed)",
            "_write(mirror, main, steps, set())",
        ),
    ],
    ("runtime/git_auth.py", "tests/git/test_over_http.py"): [
        ("no login is erased", "approve;; esac", "approve;; erase) git credential reject;; esac"),
    ],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
