"""Checks of each decision in the record against what the record said before it."""

from collections.abc import Container, Sequence
from itertools import islice

from tollgate.audit.appeals import AppealChecks
from tollgate.audit.ci_checks import is_of_ci, lost_between_passes
from tollgate.audit.evidence import Event
from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import OF_AN_APPEAL, Build, History, ended_by, later_parts
from tollgate.audit.pending import PendingChecks, check_short_rule
from tollgate.audit.proofs import EARLIER_PROOF, check_proof
from tollgate.audit.quarantine import QuarantineChecks
from tollgate.base.errors import TollgateError

PROBES = [("scout", purpose) for purpose in ("partner", *OF_AN_APPEAL)]
SENTRY = ("main", "sentry")
LEAST_ABORTS = 3
# Only these may come between the endings of one push.
_WITHIN_A_PUSH = ("elected", "explained", "landed")


def replay(
    events: Sequence[Event],
    findings: Findings,
    *,
    runs_all_tests: bool = False,
    selects_tests: bool = False,
    jobs_file: str = "",
) -> History:
    history = History(trimmed=bool(events) and events[0].get("index") != 1)
    # If the jobs have been edited since the record's start, nothing tells what they declared before.
    is_edited = any(each.get("type") == "configured" for each in events)
    history.jobs_file = jobs_file if history.trimmed and not is_edited else ""
    is_edited |= bool(jobs_file) and any("jobs" in each for each in events)
    history.era.runs_all_tests = history.trimmed and (runs_all_tests or is_edited)
    history.era.ignores_bases = history.trimmed and not selects_tests
    checker = _Checker(history, findings, [each for each in events if each.get("type") == "restored"])
    appeals, pending = AppealChecks(history, findings), PendingChecks(history, findings)
    quarantine = QuarantineChecks(history, findings)
    for event in events:
        try:
            checker.check(event)
            appeals.check(event)
            pending.check(event)
            quarantine.check(event)
            history.apply(event)
        except (KeyError, TypeError, IndexError) as error:
            raise TollgateError(
                f"record {event.get('index')} is malformed or of a newer format: {error!r}"
            ) from None
    return history


def _shards(build: Build) -> Sequence[int]:
    """Only a scout or a sentry may leave some out, but for those that `job_checks` checks."""
    may = build.planned["kind"] == "scout" or (build.planned["kind"], build.planned.get("purpose")) == SENTRY
    only: list[int] = build.planned.get("only", []) if may else []
    return [shard for shard in only or range(build.planned["shards"]) if shard not in build.skipped]


class _Checker:
    def __init__(self, history: History, findings: Findings, restores: Sequence[Event]) -> None:
        self._history, self._findings = history, findings
        # A restore skips indexes, from its first new record on.
        self._skips_to = {each.get("first_new", 0) + each.get("skipped", 0) for each in restores}
        self._require = findings.require
        self._skip = findings.skip
        self._index: int | None = None
        self._keys: set[str] = set()
        self._last_id = 0
        self._last_intent: Event | None = None
        self._never_pushed: str | None = None

    def check(self, event: Event) -> None:
        if self._index is not None:
            follows = event["index"] == self._index + 1 or event["index"] in self._skips_to
            self._require("record", follows, f"record {event['index']} comes after record {self._index}")
        self._index = event["index"]
        self._enough_workers(event)
        if event["type"] == "planned":
            id = event["build"]
            fresh = id not in self._history.builds and id not in self._history.recovered_builds
            self._require("once", fresh, f"the id of build {id} was given out again")
        match event["type"]:
            case kind if self._history.confirmed and kind not in _WITHIN_A_PUSH:
                self._confirmed_part(event)
            case "elected":
                epoch, before = event["epoch"], self._history.epoch
                self._require("epoch", epoch > before, f"epoch {epoch} began after epoch {before}")
            case "approved":
                self._approval(event["approval"])
            case "withdrawn":
                self._still_queued(id := event["change"])
                dropped = f"change {id} was dropped at nobody's request, and with no build that failed it"
                self._require("acknowledged", not self._history.catching_up, dropped)
            case "arrived":
                self._still_queued(event["change"])
            case "recovered":
                what = f"change {event['change']} got an ending from the origin, though nothing was restored"
                self._require("record", self._history.catching_up or self._history.trimmed, what)
                if event["change"] in self._history.changes:
                    self._still_queued(event["change"])
                self._recovered_build(event["ending"])
            # These are on an earlier main. They are scouts, so they can land or fail nothing.
            case "planned" if self._history.main and (event["kind"], event.get("purpose")) not in PROBES:
                self._base(event)
            case "scoped" if event["skipped"]:
                self._scope(event)
            case "shard_moved":
                self._move(event)
            case "build_ended" if event["state"] == "passed":
                self._pass(event["build"])
            case "refused":
                self._refusal(event["candidate"])
            case "landing_intended":
                self._intent(event["landing"])
                self._last_intent = event
            case "landed":
                self._landing(event)
            case "rejected":
                self._at_the_front([event["change"]])
                self._on_main(event)
                self._rejection(event)

    def _confirmed_part(self, event: Event) -> None:
        """It was checked at the intent. All that the push held takes effect, and nothing else."""
        history = self._history
        parts = event["landing"]["steps"] if event["type"] == "landing_intended" else [event]
        due = list(islice(history.confirmed, len(parts)))
        is_next = event["type"] in ("landing_intended", "rejected") and len(due) == len(parts)
        is_next = is_next and all(each.items() <= part.items() for each, part in zip(due, parts, strict=True))
        if not self._require("intent", is_next, f"record {event['index']} is not what its push held next"):
            history.confirmed.clear()
        elif event["type"] == "rejected":
            self._on_main(event)
        else:
            self._on_top_of_main(event["landing"])

    def _enough_workers(self, event: Event) -> None:
        """A pause's end is recorded after the decisions of the same moment, so look once that has passed."""
        intent, enough, kind = self._last_intent, not self._history.short_of_workers, event["type"]
        if intent and kind == "elected":
            # A backup may lack that end. Or the old leader died before it was stored, and so before the push.
            if not enough and event["index"] not in self._skips_to:
                self._never_pushed = intent["landing"]["id"]
            self._last_intent = None
        elif intent and (event["at"] != intent["at"] or kind == "landed"):
            self._require("workers", enough, f"landing {intent['landing']['id']} began with too few workers")
            self._last_intent = None
        elif kind == "landed" and event["landing"] == self._never_pushed:
            self._require("workers", False, f"landing {event['landing']} began with too few workers")

    def _base(self, planned: Event) -> None:
        """Main, or the commit that main was before its last `landed_since` changes."""
        history, since = self._history, planned.get("landed_since", 0)
        if since > len(history.era.landed) and history.trimmed:
            self._skip(TRIMMED)
            return
        was_main = history.era.landed_by.get(planned["base"]) == len(history.era.landed) - since
        on_main = was_main if since else planned["base"] == history.main
        self._require("same-base", on_main, f"build {planned['build']} names a base that was not main")

    def _scope(self, event: Event) -> None:
        if build := self._build(id := event["build"]):
            planned = build.planned
            runs_some = not {*event["skipped"]} >= {*(planned.get("only") or range(planned["shards"]))}
            self._require("shards", runs_some and build.state == "waiting", f"build {id} lost jobs it needs")
            is_of_main = planned["kind"] == "main" and not planned.get("subject")
            self._require("shards", not is_of_main, f"build {id} tests main, and leaves jobs out")

    def _recovered_build(self, ending: Event) -> None:
        if (told := ending.get("build")) and (own := self._history.builds.get(told["id"])):
            same = told["planned_at"] == own.planned["at"]
            self._require("once", same, f"the id of build {told['id']} was given out again")

    def _approval(self, approval: Event) -> None:
        id, key = approval["id"], approval["key"]
        fresh = id not in self._history.changes and key not in self._keys
        self._require("once", fresh, f"change {id} reuses an id, or the key {key!r}")
        # A restore brings approvals back in the order of their places.
        if not self._history.restores:
            self._require(
                "order", id > self._last_id, f"change {id} was approved after change {self._last_id}"
            )
        self._keys.add(key)
        self._last_id = id

    def _still_queued(self, id: int) -> None:
        if change := self._history.changes.get(id):
            self._require("once", change.state == "queued", f"change {id} ends again: it was {change.state}")
        else:
            self._unknown(f"change {id}")

    def _at_the_front(self, ids: list[int]) -> None:
        queue = self._history.queue
        known = [id for id in ids if id in queue]
        front = list(islice(queue, len(known)))
        self._require("order", known == front, f"changes {known} got their verdict, but {front} were first")

    def _pass(self, id: int) -> None:
        if not (build := self._build(id)):
            return
        if not self._require("void", not build.endings, f"build {id} passed after it was {build.state}"):
            return
        results = self._own_results(build)
        passed = {result["shard"] for result in results if result["outcome"] == "passed"}
        missing = set(_shards(build)) - passed
        missing |= {result["shard"] for result in results if result["outcome"] != "passed"}
        self._require("shards", not missing, f"build {id} passed without its shards {sorted(missing)}")

    def _refusal(self, id: int) -> None:
        """The gate shows the host no tree that has not passed."""
        history = self._history
        own = (each for each in history.builds.values() if each.planned["candidate"] == id)
        has_passed = any((each.planned["kind"], each.state) == ("chain", "passed") for each in own)
        if history.trimmed and not has_passed:
            self._skip(TRIMMED)
        else:
            self._require("refused", has_passed, f"candidate {id} counts as refused, and never passed")

    def _move(self, event: Event) -> None:
        if not (build := self._build(event["build"])):
            return
        shard, movable = event["shard"], self._history.movable_shards(build)
        what = f"shard {shard} of build {event['build']} ran again alone"
        if movable is not None:
            self._require("shards", shard in movable, f"{what}, which its job forbids")
        else:
            self._skip(TRIMMED)
        is_for_queue = (build.planned["kind"], build.planned.get("purpose", "queue")) == ("chain", "queue")
        self._require("control", is_for_queue, f"{what}, though a proof may rest on when it began")
        has_ended = any(each["result"]["shard"] == shard for each in build.results)
        is_open = build.state == "running" and not (build.told or has_ended)
        if self._require("void", is_open, f"{what} after news of its outcome") and build.started:
            seats: dict[int, Event] = dict(zip(_shards(build), build.started["seats"], strict=False))
            first = seats.get(shard) or event["seat"]
            is_new = first["worker"] != event["seat"]["worker"] and all(
                each["shard"] != shard for each in build.moves
            )
            self._require("shards", is_new, f"{what} twice, or on the worker that lost it")

    def _own_results(self, build: Build) -> list[Event]:
        """Those that came from the shard's own seat, for the build's own tree."""
        workers = [seat["worker"] for seat in build.started["seats"]] if build.started else []
        seats = dict(zip(_shards(build), workers, strict=False))
        seats |= {move["shard"]: move["seat"]["worker"] for move in build.moves}
        # After an edit of the jobs, main's tree is known only from an earlier record.
        if any_tree := build.tree is None and self._history.trimmed:
            self._skip(TRIMMED)
        return [
            result
            for result in (event["result"] for event in build.results)
            if seats.get(result["shard"]) == result["worker"] and (any_tree or result["tree"] == build.tree)
        ]

    def _intent(self, landing: Event) -> None:
        history, name = self._history, f"landing {landing['id']}"
        ids, landed = list[int](), list[int]()
        moves_main = any("tree" in part for part in (*landing["steps"], *later_parts(landing)))
        self._require("intent", moves_main, f"{name} does not move main")
        for part in (*landing["steps"], *later_parts(landing)):
            if "tree" in part:
                self._selection(part)
                landed += part["changes"]
            else:
                self._rejection(part, landed, {*ids} - {*landed}, before_a_step=not landed and moves_main)
            ids += ended_by(part)
        self._at_the_front(ids)
        self._on_top_of_main(landing)
        urgent = all(id not in history.changes or history.changes[id].urgent for id in ids)
        self._require(
            "paused", history.paused_over is None, f"{name} began while builds were taking machines down"
        )
        self._require("paused", urgent or not history.paused, f"{name} began while an admin's pause held")
        self._require("paused", not history.paused_by_restore, f"{name} began before a restore was checked")
        self._require("paused", not history.paused_for_lost_merges, f"{name} began while merges were lost")

    def _on_top_of_main(self, landing: Event) -> None:
        if main := self._history.main:
            what = f"landing {landing['id']} is not on top of main"
            self._require("same-base", landing["base"] == main, what)

    def _on_main(self, rejected: Event) -> None:
        if main := self._history.main:
            what = f"change {rejected['change']} was failed by build {rejected['build']}"
            self._require("prefix", rejected["main"] == main, f"{what} while main was another commit")

    def _selection(self, step: Event) -> None:
        """A pass lands a change only if its diff held all that the change's failed builds did."""
        build = self._history.builds.get(step["build"])
        # Format 2 had no such rule.
        if build is None or "landed_since" not in build.planned:
            return
        for candidate in (self._history.path(build) or [])[-len(step["changes"]) :]:
            for failed in candidate.failures:
                skips = (
                    f"build {step['build']} may have skipped what failed in build {failed.planned['build']}"
                )
                self._require("selection", build.runs_all_of(failed), skips)

    def _landing(self, event: Event) -> None:
        history, name = self._history, f"landing {event['landing']}"
        landing = history.intents.get(event["landing"])
        if not landing and history.trimmed and not history.first_main:
            self._skip(TRIMMED)
            return
        intended = landing and len(landing["steps"]) == len(event["commits"])
        if (
            not self._require("intent", intended, f"{name} was pushed with no intent on record")
            or not landing
        ):
            return
        earlier: list[int] = []
        for step in landing["steps"]:
            for id in step["changes"]:
                self._still_queued(id)
            earlier += step["changes"]
            if build := self._build(step["build"]):
                what = f"changes {step['changes']} landed on build {step['build']}"
                passed = build.state == "passed" and build.planned["kind"] == "chain"
                self._require(
                    "passed", passed, f"{what}, a {build.planned['kind']} build that was {build.state}"
                )
                self._require("tree", step["tree"] == build.tree, f"{what}, which tested another tree")
                self._exact("same-base", build, earlier, what)

    def _rejection(
        self,
        event: Event,
        landing: Sequence[int] = (),
        failing: Container[int] = (),
        *,
        before_a_step: bool = False,
    ) -> None:
        """`landing` and `failing` are the changes ahead of it in the same push."""
        history, id = self._history, event["change"]
        what = f"change {id} was failed by build {event['build']}"
        self._still_queued(id)
        if not (build := self._build(event["build"])) or not build.candidate:
            return
        aborted = bool(build.endings) and build.endings[0] in build.candidate.aborts
        if aborted and is_of_ci(build):
            in_turn = lost_between_passes(history, build.candidate.aborts)
            self._require(
                "unbuildable", in_turn, f"{what} as unbuildable, which an outage of the CI explains"
            )
        elif aborted:
            self._unbuildable(build.candidate.aborts, what)
        cause = (
            aborted
            or build.candidate.broken
            or any(r["outcome"] != "passed" for r in self._own_results(build))
        )
        failed = build.state == "failed" and build.planned["kind"] == "chain" and cause
        self._require("failed", failed, f"{what}, which is no chain build with a failure of its own")
        self._exact("prefix", build, [*landing, id], what)
        if build.candidate.broken == "parent":
            self._lost_parent(id, failing, what)
        if build.candidate.broken == "refused":
            self._require(
                "refused", before_a_step, f"{what} as refused, by no push that moves main without it"
            )
        if event.get("is_pending") and event.get("failures"):
            check_short_rule(history, self._findings, event, build)
        elif event.get("whole_results") or (
            history.whole_results and not (aborted or build.candidate.broken)
        ):
            check_proof(history, self._findings, event, build)
        elif "control" in event and not (aborted or build.candidate.broken):
            # An earlier release decided it. Its build and its prefix were checked above, as for any verdict.
            self._require("control", event["control"], f"{what}, with no control")
            self._skip(EARLIER_PROOF)

    def _unbuildable(self, aborts: list[Event], what: str) -> None:
        passed_on = self._history.passed_on
        proven = any(passed_on.get(abort["aborted_on"], 0) > abort["index"] for abort in aborts)
        shown = len(aborts) >= LEAST_ABORTS and proven
        self._require(
            "unbuildable", shown, f"{what} as unbuildable, without retries on a machine that runs other trees"
        )

    def _lost_parent(self, id: int, failing: Container[int], what: str) -> None:
        changes = self._history.changes
        approval = changes[id].approval if id in changes else None
        parents = [*approval.get("needs", ()), *filter(None, [approval.get("after")])] if approval else []
        lost = any(
            parent in failing or (parent in changes and changes[parent].state in ("failed", "withdrawn"))
            for parent in parents
        )
        if not lost and (self._history.trimmed or self._history.restores):
            self._skip(TRIMMED)
        else:
            self._require("parent", lost, f"{what} for a parent, but no parent of it failed or was withdrawn")

    def _exact(self, check: str, build: Build, ending: list[int], what: str) -> None:
        """The build must hold what has landed since it was planned, then `ending`, and nothing else."""
        history = self._history
        path = history.path(build)
        ended_again = any(event["state"] in ("cancelled", "lost") for event in build.endings)
        other_job = history.has_other_jobs(build)
        void = ended_again or other_job or build.era is not history.era or any(c.voided for c in path or ())
        self._require("void", not void, f"{what}, which was void")
        if path is None and history.trimmed:
            self._skip(TRIMMED)
            return
        held = [candidate.change for candidate in path or ()]
        expected = build.era.landed[build.landed_before :] + ending
        self._require(check, held == expected, f"{what}, which held {held[-8:]} and not {expected[-8:]}")

    def _build(self, id: int) -> Build | None:
        build = self._history.builds.get(id)
        if build and build.candidate:
            return build
        self._unknown(f"build {id}")
        return None

    def _unknown(self, what: str) -> None:
        if self._history.trimmed:
            self._skip(TRIMMED)
        else:
            self._require("record", False, f"record {self._index} rests on {what}, which is not on record")
