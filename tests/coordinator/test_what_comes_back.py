"""Each field of the state says here how a restore brings it back, or that it is lost, as the manual says.

A new field fails this test until it has a place. `test_restored_like_live.py` checks the places.
"""

from pathlib import Path

import pytest

from tollgate.core.appeals.aftermath import FACTS
from tollgate.core.appeals.model import Appeal
from tollgate.core.model import Approval, Change, OpenAppeal
from tollgate.core.state import State

MANUAL = Path(__file__).parents[2] / "docs/operate/restore.md"
# Each is the first cell of a row under "What a restore loses".
BUILDS = "Jobs' output, and builds that decided nothing"
LEARNT = "What the gate has learnt from builds"
SIDES = "Tries, and results of jobs that do not vote"
WAIVERS = "Waivers that have not been used"
FIGURES = "Charts, and the exact time at which a landing ended"
LOST = (BUILDS, LEARNT, SIDES, WAIVERS, FIGURES)

STATE = {
    "a new term sets it": "format epoch thresholds index announced_pause announced_kinds",
    "it skips ahead": "next_change next_candidate next_build",
    "from the pins and endings": "queue changes keys holders needed_by appeals unsaved saved_aftermaths",
    "from main, and the server's file": (
        "main root_id merge_method outside_push off_main off_main_at job selects_tests shows_every_file"
        " job_rules job_sets awaits_sealing_choice"
    ),
    "from the fence": (
        "landing confirmed_push forced_off quarantine pauses planned_pauses drained orders_index untraced"
        " last_endings newest_endings"
    ),
    "the restore sets it": (
        "known_below recovered_landing lost_ids skipped_builds skipped_events restored_at took_over"
        " stale_refs"
    ),
    BUILDS: (
        "candidates builds live_builds attempts awaited_instead main_passed main_trouble untested_shards"
        " outage outage_spans blame_from excused_count pool_lost_over resumed_index"
    ),
    LEARNT: (
        "memories recent_passes passes_by_job patience good_runs flaky_tests ci_lost_good loss_rate proven_at"
    ),
    SIDES: "side_builds",
    WAIVERS: "waivers",
    FIGURES: "trend progress_at stall_from paused_at past_pauses",
}
CHANGE = {
    "from its pin": " ".join((*Approval.__struct_fields__, "approved_at", "other_keys", "also_by")),
    "from the fence": "place urgent taken_along promoted_by owed_by_tree kept_base has_lost_base",
    "from its ending": (
        "state ended_at next_change build control reason merged_as owed landed_meanwhile note because_of"
        " evidence failed_on passed_alone finding searched left_for_check"
    ),
    "from its aftermath": " ".join(FACTS),
    BUILDS: "builds candidates",
    SIDES: "advice",
    WAIVERS: "waiver",
}
APPEAL = {
    "from its deciding build": "tree base job shards skipped quarantine withheld",
    "from its aftermath": " ".join(OpenAppeal.__struct_fields__),
    "from the endings of the change and its children": "rounds children is_won",
    BUILDS: (
        "suspect control_failed_at landed_index opening round_passes round_failures losses passes failures"
        " shortest_pass_seconds stops"
    ),
}


@pytest.mark.parametrize(("kind", "places"), [(State, STATE), (Change, CHANGE), (Appeal, APPEAL)])
def test_each_field_has_one_place(kind, places):
    assert sorted(" ".join(places.values()).split()) == sorted(kind.__struct_fields__)


def test_the_manual_lists_the_same_losses():
    section = MANUAL.read_text().partition("### What a restore loses")[2].partition("\n#")[0]
    rows = [line.split("|")[1].strip() for line in section.splitlines() if line.startswith("|")]
    assert rows[2:] == [*LOST]
