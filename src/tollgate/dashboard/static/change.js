// One change: where it stands, why it is suspected, and each of its builds.

import { get, now } from "./api.js";
import { buildPanel, kindOf, runTime } from "./build.js";
import { h, patch } from "./dom.js";
import { ago, count, duration, moment, percent, plural, sentence, soon } from "./format.js";
import { authorLink, card, changeLink, changeUrl, empty, facts, hash, linked, pill, row, several, standing, table, titleOf, tone } from "./parts.js";

const MOST_COMMITS = 5;

export function changePage(id) {
  const top = h("div.stack");
  const panel = buildPanel((build, shard) => changeUrl(id, { build, shard: String(shard) }));

  async function load(status, parameters) {
    const { change, builds, evidence } = await get(`changes/${id}/story`);
    const wanted = [Number(parameters.get("build")), change.build, change.current_build];
    const shown = wanted.map((each) => builds.find((build) => build.id === each)).find(Boolean) ?? builds.at(-1);
    return () => {
      document.title = `Change ${change.id}: ${titleOf(change)} · Tollgate`;
      patch(top, summary(change, evidence), history(change, builds, shown));
      panel.show(shown, parameters.get("shard"));
    };
  }

  return { element: h("div.stack", {}, top, panel.element), load };
}

function summary(change, evidence) {
  const when = (at) => at && h("span", { title: moment(at) }, ago(at));
  const where = change.state === "queued" ? `Waiting for ${change.waiting_for}` : sentence(change.note);
  return h(
    "section.card.summary",
    {},
    h("p.dim", {}, h("a", { href: "#/" }, "Queue"), ` / Change ${change.id}`),
    h("h1", {}, h("bdi", {}, titleOf(change)), pill(standing(change)), change.urgent && h("span.pill.red", {}, "urgent")),
    h("p.where", {}, linked(where)),
    evidence.length > 0 && h("div.banner.amber", {}, h("strong", {}, "Why it is a suspect"), h("ul", {}, evidence.map((each) => h("li", {}, linked(each))))),
    facts({
      Author: change.author && authorLink(change.author),
      Position: change.position && count(change.position),
      Verdict: change.expected_at && soon(change.expected_at),
      Approved: when(change.approved_at),
      Ended: when(change.ended_at),
      Waited: change.ended_at && duration(change.ended_at - change.approved_at),
      Reason: change.reason,
      From: change.ref,
      After: change.after && changeLink(change.after),
      Commit: hash(change.commit),
      "Merged as": hash(change.merged_as),
      Covers: change.covers.length > 1 && several(change.covers, MOST_COMMITS, hash),
    }),
  );
}

function history(change, builds, shown) {
  if (!builds.length) return card("builds", "Builds", null, empty("It has had no build of its own."));
  const end = change.ended_at ?? now();
  const share = (at) => percent(Math.min(Math.max(at, change.approved_at), end) - change.approved_at, end - change.approved_at);
  const rows = builds.map((build) => {
    const span = `left: ${share(build.started_at ?? build.planned_at)}; right: calc(100% - ${share(build.ended_at ?? end)})`;
    const about = build.test || build.note || build.why;
    const cells = [
      h("a", { href: changeUrl(change.id, { build: build.id }) }, build.id),
      [kindOf(build), build.id === change.build && h("b", {}, ", deciding")],
      pill(build.state),
      h("div.track", {}, h(`i.${tone(build.state)}`, { style: span })),
      runTime(build),
      h("span", { title: about }, about),
    ];
    return row(cells, { "aria-current": build === shown && "true" });
  });
  return card("builds", "Builds", plural(builds.length, "build"), table(["Build", "Kind", "State", "Since approval", "Ran", "Note"], rows));
}
