"""What keeps the coordinator's answers true across a failover or a restore."""

from tests.mutations.mutation import Mutation

LISTED = {
    "coordinator/service/guard.py": [
        ("an answer waits for the store", "await self._engine.stored()", "pass"),
    ],
    "coordinator/storage/engine.py": [
        (
            "effects wait for the store",
            "if records or waiters:",
            "act((), effects); effects = []\n                if records or waiters:",
        ),
        ("a read proves leadership", "if records or waiters:", "if records:"),
    ],
    "coordinator/approvals/admission.py": [
        ("archived keys are looked up", "earlier.get(request.key)", "None"),
        ("a batch takes a key once", "key in keys or ", ""),
        ("a key that was just added is taken", "key in self._state.keys or ", ""),
        ("a batch takes a commit once", " or applicant.request.commit in commits", ""),
        ("an archived parent that failed stays needed", "needs=(*unmet, *lost)", "needs=(*lost,)"),
        ("a parent that was withdrawn meanwhile is needed", "(*unmet, *lost)", "(*unmet,)"),
        ("a parent that ends during the pin's push is needed", "needs=unmet)", "needs=())"),
        (
            "an earlier request does not undo a withdrawal",
            "self._engine.withdrawals.of(found.commit, applicant.since)",
            "None",
        ),
        ("a purged commit is refused", " or purged.get(applicant.request.commit)", ""),
        ("a retry covers no more", "if within is not None and ", "if False and "),
        ("a child does not overtake its parent", " or each.request.commit in brought", ""),
        (
            "a large change is checked to its end",
            "result.survey.paths is None and applicant.paths is None",
            "False",
        ),
        ("a pin names the parents", "self._with_needs([", "list(["),
        ("a second key is pinned", "add(approvals, other_keys,", "add(approvals, [],"),
    ],
    "coordinator/approvals/applicants.py": [
        ("a light child does not pass its heavy parent", " and passed.isdisjoint(each.covers)", ""),
    ],
    "git/mirror/inspection.py": [
        ("a survey holds only on its base", " and (known.base, known.covers) == (base, span.covers)", ""),
    ],
    "coordinator/approvals/reverts.py": [
        ("a late request makes no second revert", "if reverts and replaces", "if False and replaces"),
        ("a change is undone once", "if is_held and not", "if False and not"),
    ],
    "coordinator/merging/coverage.py": [
        ("undone work is refused", " or await self._undone.objection(commit, forks, main)", ""),
        ("a squash that the history lacks is refused", "unlinked.get(commit) or ", ""),
        ("what main has lost stays lost", "forks.difference(shared)", "()"),
        ("a commit that has landed is no longer covered", " if self._state.may_bring(change, commit)", ""),
        ("main must still hold what a change follows", "if parent.merged_as and not", "if False and not"),
        ("undone work is not dropped", "return await self._undone.objection(", "return None and ("),
        ("a trailer needs the record", " if (each.id, each.commit) in merged", ""),
    ],
    "coordinator/merging/assembler.py": [
        (
            "a shared commit can be the merge base",
            "return main.history, shared,",
            "return main.history, set(),",
        ),
    ],
    "coordinator/landing/lander.py": [
        (
            "a push with no answer is looked into",
            "self._takeover.push_got_no_answer(landing, error)\n            raise",
            "submit(Gate.not_landed, '')\n            raise",
        ),
        ("late pins are swept, and deleted ones put back", "await self._pins.sweep()", "pass"),
        ("a landing is merged again first", ".candidate) != step.tree:", ".candidate) is None:"),
        (
            "a landing that was called off is not pushed",
            "            if landing != self._state.landing:\n                return False\n",
            "",
        ),
        ("a landing on its way is not called off", " or self._is_landing:", ":"),
    ],
    "coordinator/landing/outbox.py": [
        (
            "a pin outlives its change's stored ending",
            "undo.\n            await self._engine.stored()",
            "\n            pass",
        ),
        ("an ending is told once the origin has it", "while not is_saved():", "while False:"),
        ("a withdrawal needs the origin", "lambda: id in self._saved_withdrawals", "lambda: True"),
        ("an earlier term's withdrawal is written again", "self._again.add(id)", "return"),
        ("an ending has every key", "self._again.add(saved.id)", "pass"),
        ("a late explanation is saved", "= Explained | Searched | ", "= "),
        ("a fence may lack endings", "self._state.newest_endings in latest", "True"),
        ("orders go to the origin", " if has_news else None", " if False else None"),
        ("a promotion or a drain needs the origin", "if not await self.until_orders_saved():", "if False:"),
    ],
    "coordinator/landing/queue_pins.py": [
        ("a pin counts only under the gate's own fence", "if approvals or other_keys:", "if False:"),
        (
            "a second key is pinned again",
            "for key in (change.key, *change.other_keys)",
            "for key in [change.key]",
        ),
        ("a pin stays until its ending goes", " if pin.approval.id not in left_behind", ""),
        ("an ending precedes the next pin", "self._require_endings_before(approvals)", "pass"),
        ("a pin that covers too much is made again", "if self._is_current(pin)}", "if self._is_queued(pin)}"),
        ("a change with no trace gets no pin", " - state.untraced", ""),
    ],
    "coordinator/landing/dry_run.py": [
        ("a dry run hides an ending that a pin belies", "id not in self._pinned", "True"),
        (
            "a dry run pins nothing",
            "await self._kept.add(approvals)",
            "await self._kept.add(approvals); await super()._keep(approvals, other_keys)",
        ),
        ("a dry run keeps its commits", "await self._kept.add(approvals)", "pass"),
        ("a backup in a dry run is left as it is", "await self._is_copy_of_live_gate()", "False"),
        ("a backup in a dry run dials no cell", "self._branch is not BranchState.HOLDING", "False"),
        ("a dry run leaves the fence alone", "if self._state.landing:", "if True:"),
    ],
    "coordinator/storage/kept_commits.py": [
        ("a commit that is gone is noticed", "if not mirror.has(each.commit)}", "if False}"),
        (
            "an upgraded dry run keeps its commits",
            "if ids := self._missing[:MISSING_AT_ONCE]:",
            "if ids := []:",
        ),
    ],
    "coordinator/restore/restore_notes.py": [
        ("a withdrawal is kept for its own gate", " if note.gate == gate", ""),
    ],
    "coordinator/restore/lineage.py": [
        ("pins say whose they are", "if pin.gate != own.gate", "if False"),
        ("another branch's store is refused", 'if branch in ("", self._branch):', "if True:"),
        ("an old store's fence tells its branch", "if not branch and fence.owner.gate != gate:", "if False:"),
        ("a copy with ids of its own is refused", "if shared and shared[-1]", "if False and shared[-1]"),
        ("a copy with endings of its own is refused", "own.state != told.state or other_build", "False"),
        ("a fence of an earlier term is stale", "fence.mark.epoch < backup.last_epoch", "False"),
        ("refs that lack an approval are stale", "next_change_of(fence, pins) < state.next_change", "False"),
        (
            "a fence that lacks an order is stale",
            "not backup.took_over and saved_order",
            "False and saved_order",
        ),
        (
            "a fence that lacks a landing is stale",
            "await self._lacks_landing(fence, pins, landings)",
            "False",
        ),
        ("a doubt of the pins outlasts its restore", "fence.doubts_pins or ", ""),
        ("a rewritten landing counts", "(c.id, c.commit) in pinned", "False"),
    ],
    "coordinator/restore/admin_commands.py": [
        (
            "a backup's newer orders stand",
            "told.index <= (own := orders_of(state)).index",
            "not (own := orders_of(state))",
        ),
    ],
    "coordinator/restore/own_backup.py": [
        ("another branch's backup is refused", 'its_branch not in ("", branch)', "False"),
        ("another gate's backup is refused", "not in (None, gate)", "is False"),
    ],
    "coordinator/service/views.py": [
        ("an uncompared store shows no figures", "if not self._takeover.trusts_store:", "if False:"),
        ("an ending that the origin lacks is hidden", "change.id in self._engine.state.unsaved", "False"),
    ],
    "core/requests.py": [
        ("a bare resume ends none of several pauses", "id is None and len(pauses) > 1", "False"),
        ("a resume ends only the pause that it names", "if id in (None, each.id)]", "if each.id]"),
        ("a change with no trace must be confirmed", "not_named(self._state.untraced, confirm)", "[]"),
        ("a confirmation ends only a restore's pause", "if confirms:", "if False:"),
    ],
    "coordinator/landing/takeover.py": [
        (
            "a new leader moves the fence",
            "self._origin.move_fence(",
            "(lambda *_, **__: self._origin.read_fence())(",
        ),
        ("the fence says that a push happened", "fence.landing == landing.id", "False"),
        ("the fence names this landing", "fence.landing == landing.id", "fence.landing"),
        ("main says so if the fence is gone", "await self._found_on_main(landing)", "()"),
        ("a deposed leader leaves the fence alone", "successor.\n        await self._engine.stored()", ""),
        ("its own fence is no sign of a restore", "if self._branch in UNCOMPARED:", "if True:"),
        ("a deleted fence is put back", "if isinstance(error, FenceLost):", "if False:"),
        (
            "an older copy does not answer",
            "return self._branch in NOT_IN_DOUBT or self._branch in ANSWERING",
            "return True",
        ),
        ("another gate's branch is refused", "if not self._asked_to_take_over:", "if False:"),
        ("pinned keys are adopted", "await self._recovery.add_keys(pins)", "pass"),
    ],
    "coordinator/service/late_requests.py": [
        ("an undated request undoes no order", "if by.is_undated:", "if False:"),
        ("nor does a late one", "seen >= self._last_undone_by(action)", "True"),
    ],
    "coordinator/landing/held_orders.py": [
        ("a bare id withdraws nothing", "return bool(order.commit) if", "return True if"),
        ("a restore begins no held pause", "else not order.is_restored", "else True"),
    ],
    "coordinator/restore/comparison.py": [
        ("main shows that a store is old", "await self.is_main_ahead()", "False"),
        ("a restore's old pins are no new restore", " if pin.epoch >= fence.mark.epoch", ""),
        ("a store with changes does not take over", "clash = self._lineage.other_gate()", "pass"),
    ],
    "coordinator/restore/standing.py": [
        ("an old store is noticed", " or refs.are_ahead_of(facts.start)", ""),
        ("an older copy waits for an admin", "if is_older and not _is_confirmed(facts):", "if False:"),
        ("so does a current one elsewhere", "if not is_older and _has_moved(facts):", "if False:"),
        ("a take-over names its holder", "refs.holder.copy == mark.may_replace or", "True or"),
        ("only the holder's store passes on its right", "return was_holder and", "return"),
        ("and only a current one", " and was_current", ""),
        ("only a restored copy replaces its original", " and (is_replaced or facts.mark is not None)", ""),
    ],
    "coordinator/restore/recovery.py": [
        ("a cherry-picked trailer is no landing", "not is_cherry_picked(self._mirror, landed)", "True"),
        ("a restore has a pause of its own", ", restored=True", ""),
        ("a pin's merged parents are not waited for", " if id not in merged)", ")"),
        ("a pin's merged kin stay landed", "pinned.id < landed_before.get(commit, 0)", "False"),
        (
            "a doomed child hides no pin",
            "queued_as(self._state, commit) is not None",
            "commit in self._state.holders",
        ),
        ("a restore skips used build ids", " + BUILD_ID_GAP", ""),
        ("without a fence, it skips ids of changes", 'trace.refs != "current" or', "False or"),
        ("and those that an earlier restore gave", "self._notes.skips(self._identity.owner.gate)", "[]"),
        ("a backup's change shrinks to its pin", "self._shrink_to(trace.pins)", "pass"),
        ("and those of a dry run", " or mark.dry_run", ""),
        ("a dry run's withdrawals come back", "self._notes.withdrawals(self._identity.owner.gate)", "[]"),
        ("and those that main's trailers name", "id < next_id + MOST_GAPS * gap", "False"),
        ("a restore skips the indexes of events", "first, index - first", "first, 0"),
    ],
    "coordinator/storage/snapshots.py": [
        ("a row tells only of a stored ending", "undo.\n        await engine.stored()", ""),
        (
            "a snapshot is not ahead of the record",
            "await self._loader.load(through=self._engine.stored_index)",
            "self._engine.state",
        ),
        ("records of a store that went back are dropped", "fetched.clear()", "pass"),
        ("a gap in the record is refused", "index != after + 1", "False"),
    ],
    "core/state.py": [("retention passes over skipped ids", "oldest -= end - first", "pass")],
}

MUTATIONS = {
    Mutation(file, *check): ["tests/coordinator"] for file, checks in LISTED.items() for check in checks
}
OLDER_FENCE = "an older fence is noticed", "seen.commit not in self._own_fences", "not seen.commit"
MUTATIONS[Mutation("git/origin/fenced_refs.py", *OLDER_FENCE)] = ["tests/git/test_fence.py"]
