"""They play while an admin has paused the gate, so every act comes before every landing."""

from verification.forge.team import Pull, Team, eventually


def stack_approved_from_the_top(team: Team) -> None:
    bottom = Pull(team)
    Pull(team, bottom).approve()
    bottom.approve()


def waits_for_its_check(team: Team) -> None:
    pull = Pull(team, linted=False)
    pull.is_slow = True
    pull.approve()


def _refused_bottom(team: Team) -> Pull:
    bottom = Pull(team)
    bottom.object()
    top = Pull(team, bottom)
    top.approve()
    eventually(top.status)
    return bottom


def refused_bottom_gets_a_push(team: Team) -> None:
    _refused_bottom(team).push()


def refused_bottom_is_amended(team: Team) -> None:
    _refused_bottom(team).push(amend=True)


def refused_bottom_is_closed(team: Team) -> None:
    _refused_bottom(team).close()


def top_of_two(team: Team) -> None:
    refused, good = Pull(team), Pull(team)
    refused.object()
    good.approve()
    good.queued()
    Pull(team, refused, good).approve()


def withdrawn_after_a_second_review(team: Team) -> None:
    """That review comes while a required check runs again."""
    pull = Pull(team)
    pull.approve()
    pull.queued()
    pull.lint("pending")
    pull.approve("second")
    pull.withdraw()


def _cancelled(team: Team) -> str:
    pull = Pull(team, linted=False)
    pull.approve()
    return f"/issues/comments/{pull.cancel()}"


def cancel_is_edited(team: Team) -> None:
    team.ask("reviewer", "PATCH", _cancelled(team), {"body": "/cancel until the migration is in"})


def cancel_is_deleted(team: Team) -> None:
    team.ask("author", "DELETE", _cancelled(team))


def bottom_is_merged_by_hand(team: Team) -> None:
    bottom = Pull(team)
    top = Pull(team, bottom)
    for pull in (bottom, top):
        pull.approve()
        pull.queued()
    bottom.merge_by_hand()


STORIES = [
    *(stack_approved_from_the_top, waits_for_its_check, bottom_is_merged_by_hand),
    *(refused_bottom_gets_a_push, refused_bottom_is_amended, refused_bottom_is_closed, top_of_two),
    *(withdrawn_after_a_second_review, cancel_is_edited, cancel_is_deleted),
]
