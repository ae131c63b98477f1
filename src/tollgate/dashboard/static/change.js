// One change: where it stands, why it is suspected, and each of its builds.

import { actionButton } from "./actions.js";
import { adviceCard } from "./advice.js";
import { get, now } from "./api.js";
import { buildPanel, failedTests, isProbe, isRebuild, kindOf, runTime } from "./build.js";
import { h, patch } from "./dom.js";
import { ago, count, duration, expected, moment, percent, plural } from "./format.js";
import { GATE_FLAG } from "./gates.js";
import { adminsWords, authorLink, buildUrl, card, changeLink, changeUrl, doubtPill, empty, facts, hash, linked, pill, row, several, standing, table, titleLink, titleOf, tone, verdictOf } from "./parts.js";

const MOST_COMMITS = 5;
// The page waits no longer for its buttons.
const ACTIONS_MS = 300;
const SEARCHING = "The gate is still checking whether another change is involved, as workers become spare.";
const PENDING = "The verdict came before the full proof, so that others need not wait. That proof is running.";
const MAY_RETURN = "If its failure turns out not to be its own, the gate queues it again by itself. Withdraw it to prevent that.";
const AWAITS_CHECK = "Once the pending check has passed, the gate queues it again by itself. Withdraw it to prevent that.";

export function changePage(id) {
  const [top, bottom] = [h("div.stack"), h("div.stack")];
  const panel = buildPanel((build, shard) => changeUrl(id, { build, shard: String(shard) }));
  // What the reader may do changes only with the change's state, and with whether it may return.
  let allowed = { state: null, actions: [] };

  // The build that the address named at the last drawing.
  let chosen;

  async function askAllowed(state) {
    const asked = (allowed = { state, actions: [] });
    await get(`changes/${id}/actions`).then((answer) => Object.assign(asked, answer), () => (asked.state = null));
  }

  async function load(status, parameters) {
    const { change, builds, causes, held_up_by: holdUp, approved_again_as: later } = await get(`changes/${id}/story`);
    const stage = change.may_return ? "may return" : change.state;
    if (stage !== allowed.state) await Promise.race([askAllowed(stage), new Promise((done) => setTimeout(done, ACTIONS_MS))]);
    const wanted = [Number(parameters.get("build")), change.build, change.current_build];
    const [probes, own] = [builds.filter(isProbe), builds.filter((build) => !isProbe(build) && !isRebuild(build))];
    const shown = wanted.map((each) => builds.find((build) => build.id === each)).find(Boolean) ?? builds.at(-1);
    return () => {
      document.title = `Change ${change.id}: ${titleOf(change)} · Tollgate`;
      patch(top, summary(change, causes, holdUp, status, later ? [] : allowed.actions, later), adviceCard(change), history(change, own, shown));
      patch(bottom, search(change, probes, shown), appeal(change, builds.filter(isRebuild), shown));
      panel.show(shown, parameters.get("shard"), shown && excused(change, shown));
      const [before, named] = [chosen, (chosen = parameters.get("build"))];
      if (named && before !== undefined && named !== before) panel.element.scrollIntoView();
    };
  }

  return { element: h("div.stack", {}, top, panel.element, bottom), load };
}

// A build may fail by a flake, by another change in it, or by main. Of a withdrawn change, that is not known.
const excused = (change, build) => build.state === "failed" && !change.suspect && ["queued", "merged"].includes(change.state);

function reasons(change, causes) {
  if (!change.evidence.length && !causes.length) return null;
  return h(
    `div.banner.${change.suspect ? "amber" : "red"}.reasons`,
    {},
    h("strong", {}, change.suspect ? "Why it is a suspect" : "Why it failed"),
    h("ul", {}, change.evidence.map((each) => h("li", {}, linked(each))), change.searching && h("li.dim", {}, SEARCHING)),
    causes.length > 0 && h("ul.list.because", {}, causes.map((each) => h("li", {}, h("span.dim", {}, "Because of"), titleLink(each), pill(each.state)))),
  );
}

function nextStep({ id, state, confirmation, reason, note, because_of: others, passes_alone: passesAlone }, later, causes, branch) {
  if (later) return linked(`Its commit was approved again, as change ${later}.`);
  // Such a note says what to do.
  if (state !== "failed" || (reason === "conflict" && note)) return null;
  const retry = h("code", {}, `tollgate retry ${id}${GATE_FLAG}`);
  const withdrawn = causes.filter((each) => each.state === "withdrawn" || each.called_off).map((each) => each.id);
  if (reason === "parent" && withdrawn.length) {
    return ["It depends on withdrawn work. To land that too, run ", h("code", {}, `tollgate retry ${withdrawn.join(" ")} ${id}${GATE_FLAG}`), ". Otherwise, approve a commit without it."];
  }
  if (confirmation === "overturned") return ["If it is still to land, run ", retry, "."];
  if (reason === "parent") return ["Once the cause is dealt with, ", retry, " queues the whole stack again."];
  if (reason === "jobs_file") return ["Approve a commit that mends the file. ", h("code", {}, "tollgate check FILE"), " tries a local copy."];
  if (reason === "refused") return ["Approve a commit that the git host accepts. If its rule has changed since, run ", retry, "."];
  if (reason === "conflict" || others.length) return `Merge ${branch} into it or rebase it, mend what clashes, and approve the new commit.`;
  if (passesAlone) return [`Merge ${branch} into it or rebase it, and run the tests. If they fail, mend what clashes and approve the new commit. If they pass, run `, retry, "."];
  return ["Approve a commit that fixes it. If the fault was not its own, run ", retry, "."];
}

function summary(change, causes, holdUp, status, actions, later) {
  const when = (at) => at && h("span", { title: moment(at) }, ago(at));
  const advice = nextStep(change, later, causes, status.branch);
  const where = change.state === "queued" ? `Waiting for ${change.waiting_for}` : verdictOf(change);
  return h(
    "section.card.summary",
    {},
    h("p.dim", {}, h("a", { href: "#/" }, "Queue"), ` / Change ${change.id}`),
    h("h1", {}, h("bdi", {}, titleOf(change)), pill(standing(change)), doubtPill(change), change.urgent && h("span.pill.red", {}, "urgent")),
    h("p.where", {}, linked(where, adminsWords(status)), "."),
    holdUp && h("p.banner.amber.hold-up", {}, linked(holdUp.summary)),
    reasons(change, causes),
    advice && h("p.dim", {}, advice),
    change.confirmation === "pending" && h("p.banner.amber.pending", {}, PENDING),
    change.may_return && h("p.dim", {}, change.left_for_check ? AWAITS_CHECK : MAY_RETURN),
    facts({
      Author: change.author && authorLink(change.author),
      Position: change.position && count(change.position),
      Verdict: expected(change) && [expected(change), change.overdue && ", as its build is overdue"],
      Approved: when(change.approved_at),
      "Approved by": change.approved_by,
      Class: change.class,
      "Promoted by": change.promoted_by,
      "Jobs waived by": change.waived_by && h("bdi", {}, `${change.waived_by}: ${change.waived_because}`),
      "Withdrawn by": change.withdrawn_by,
      Ended: when(change.ended_at),
      Waited: change.ended_at && duration(change.ended_at - change.approved_at),
      From: change.ref,
      After: change.after && changeLink(change.after),
      "In place of": change.retry_of && changeLink(change.retry_of),
      "Confirmed by": several(change.upheld_by, 4, (id) => h("a", { href: buildUrl(id) }, `build ${id}`)),
      Commit: hash(change.commit),
      "Merged as": hash(change.merged_as),
      Covers: change.covers.length > 1 && several(change.covers, MOST_COMMITS, hash),
    }),
    actions.length > 0 && h("div.actions", {}, actions.map((action) => actionButton(action, change.id, titleOf(change)))),
  );
}

const probeRow = (change, build, shown, words) =>
  row([h("a", { href: changeUrl(change.id, { build: build.id }) }, build.id), pill(build.state), runTime(build), words], { "aria-current": build === shown && "true" });

function appeal(change, rebuilds, shown) {
  const rows = rebuilds.map((build) => probeRow(change, build, shown, [build.purpose === "proof_control" && "Without the change", failedTests(build).join(", ") || build.note].filter(Boolean).join(": ")));
  const about = h("p.dim.about", {}, "Any proof that the verdict still lacks comes first. Then, for a day, spare workers build the same tree again. If it keeps passing, the verdict is overturned.");
  return rebuilds.length > 0 && card("rebuilds", "Rebuilds", plural(rebuilds.length, "build"), about, table(["Build", "State", "Ran", "Note"], rows));
}

function search(change, probes, shown) {
  const rows = probes.map((build) => probeRow(change, build, shown, linked(build.why)));
  const about = h("p.dim.about", {}, "After the verdict, spare workers test the commit on earlier states of main, to find a change that it fails with.");
  return probes.length > 0 && card("probes", "Search for the cause", plural(probes.length, "build"), about, table(["Build", "State", "Ran", "Why"], rows));
}

function history(change, builds, shown) {
  if (!builds.length) return card("builds", "Builds", null, empty("It has had no build of its own."));
  const end = change.ended_at ?? now();
  const share = (at) => percent(Math.min(Math.max(at, change.approved_at), end) - change.approved_at, end - change.approved_at);
  const rows = builds.map((build) => {
    const span = `left: ${share(build.started_at ?? build.planned_at)}; right: calc(100% - ${share(build.ended_at ?? end)})`;
    const about = [excused(change, build) && "Not held against this change", failedTests(build).join(", ") || build.note || build.why].filter(Boolean).join(": ");
    const colour = excused(change, build) ? "grey" : tone(build.state);
    const cells = [
      h("a", { href: changeUrl(change.id, { build: build.id }) }, build.id),
      [kindOf(build), build.id === change.build && h("b", {}, ", deciding")],
      pill(build.state, colour),
      h("div.track", {}, h(`i.${colour}`, { style: span })),
      runTime(build),
      h("span", { title: about }, about),
    ];
    return row(cells, { "aria-current": build === shown && "true" });
  });
  return card("builds", "Builds", plural(builds.length, "build"), table(["Build", "Kind", "State", "Since approval", "Ran", "Note"], rows));
}
