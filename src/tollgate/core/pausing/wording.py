"""What people are told about each kind of pause. Nothing is decided by these sentences."""

from collections.abc import Sequence

from tollgate.base.config import Config
from tollgate.base.wording import HOW_TO_DECLARE, naming, own_changes, sees_every_file
from tollgate.core.explain.id_lists import listed
from tollgate.core.model import Pause, PauseKind

SENTENCES: dict[PauseKind, str] = {
    "backup": (
        "this is a backup in a dry run: it can be read, and takes no requests."
        " Without dry_run, it catches up from the origin and replaces the live gate"
    ),
    "sealing_choice": (
        "since the upgrade, a job has its own /tmp and home, where a lock keeps no other job out. Under"
        " [[jobs]], give these `sealed = true` and list any shared lock's folder in show_to_jobs, or"
        " `sealed = false` to run alone on a host: {detail}. Then restart the coordinators, or run `up`."
        " Also, a job that declares neither runs_all_tests nor selects_tests now sees every file in its diff."
        f" {own_changes(())}"
    ),
    "restored": "{detail}",
    "lost_merges": "{detail}",
    "deadly_builds": "{detail}",
    "admin": "{detail}",
    "origin": "{detail}",
    "main_unread": "the origin has not been read yet",
    "rereading_main": "main is being read from the origin",
    "jobs_file": (
        "main has no jobs that the gate can run: {detail}. Push a fix to main, or approve one and run"
        " `tollgate waive ID --reason TEXT` and `tollgate promote ID --urgent`"
    ),
    "counting_workers": "the new leader is counting the workers",
    "too_few_workers": "too few workers: {detail}",
    "forge": "the forge can't clear pull requests for landing: {detail}",
    "pull_request": "change {change} waits for its pull request: {detail}",
    "push_refused": "{detail}",
    "content_host": (
        "a server of LFS content or submodules is failing: {detail}."
        " Repair it or the gate's access to it, and merging resumes"
    ),
    "cant_build": (
        "change {change} waits for a build that can't start: {detail}."
        " Merging resumes once that is repaired, or the change is withdrawn if it is the cause"
    ),
    "red_main": "main itself fails its tests: promote a fix or push one, unless the test system is down",
    "dry_run": "dry run: changes are built, and none is landed or failed",
}
UNTRACED = (
    "The origin has no trace of these, which may have been withdrawn: {ids}. Withdraw those that must not"
    " land, and name the rest in `tollgate resume --confirm IDS{flag}`."
)
SET_ASIDE = "It fails once the origin takes a later change without it"
# Every queued change repeats the reason, so it tells of no more further pauses than this.
MOST_TOLD = 3
RED_ON_A_CI = "main itself does not pass on the CI: repair the CI, or promote a fix or push one"
RED_BY_A_JOB = "If the fix is an edit of the jobs, first run `tollgate waive ID --reason TEXT`"
RED_FOR_A_CHANGE = (
    "They are the tests that change {change} selects, or all of them if it adds or deletes a file."
    " Withdrawing it also ends the pause, unless others need those tests"
)


def red_main_in_words(config: Config, change: int | None) -> str:
    """`change` is the first whose tests main fails."""
    parts = [RED_ON_A_CI if config.ci else SENTENCES["red_main"]]
    if config.jobs_file:
        parts.append(RED_BY_A_JOB)
    if undeclared := config.seeing_every_file:
        parts += [sees_every_file(undeclared), own_changes(undeclared), f"Or {HOW_TO_DECLARE}"]
    elif config.selects_tests and change:
        parts.append(RED_FOR_A_CHANGE.format(change=change))
    return ". ".join(parts)


def pause_in_words(pause: Pause, branch: str = "main") -> str:
    if pause.kind in ("red_main", "lost_merges") and pause.detail:
        return naming(branch, pause.detail)
    sentence = naming("{branch}", SENTENCES[pause.kind])
    return sentence.format(branch=branch, detail=pause.detail, change=pause.change)


def refusal_in_words(changes: Sequence[int], message: str) -> str:
    """`changes` are those that are known to be the cause."""
    noun = "changes" if len(changes) > 1 else "change"
    what = f"to take {noun} {listed(sorted(changes))}" if changes else "a landing"
    return f"the origin refused {what}: {message}"


def pauses_by_id(pauses: Sequence[Pause]) -> str:
    return ", ".join(f"{each.id} ({pause_in_words(each)})" for each in pauses)


def with_others(reason: str, others: Sequence[Pause]) -> str:
    """Adds the other pauses. Ending the first does not end them, so the admin must hear of them."""
    if not others:
        return reason
    more = f"; and {len(others) - MOST_TOLD} more" if len(others) > MOST_TOLD else ""
    told = "; ".join(map(pause_in_words, others[:MOST_TOLD]))
    return f"{reason.removesuffix('.')}. It is also paused for this: {told}{more}"
