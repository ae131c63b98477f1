// One build: what it tested, its shards, and the log of one of them.

import { get, now } from "./api.js";
import { h, patch } from "./dom.js";
import { duration, moment, sentence } from "./format.js";
import { logView } from "./log.js";
import { changeLink, facts, hash, heading, linked, pill, several, tone } from "./parts.js";

const MOST_AHEAD = 20;
const MOST_CONFLICTS = 50;
const MOST_TESTS = 50;

export const isProbe = (build) => build.purpose === "partner";
// By the purpose of each build that tests a verdict again: what to call it.
const OF_AN_APPEAL = { rebuild: "rebuild", proof: "proof", proof_control: "control" };

export const isRebuild = (build) => build.purpose in OF_AN_APPEAL;
export const kindOf = (build) => (isRebuild(build) ? OF_AN_APPEAL[build.purpose] : ["canary", "try", "advice", "other_jobs"].includes(build.purpose) ? build.purpose.replace("_", " ") : build.subject ? "control" : build.kind === "main" ? "main alone" : build.kind);
export const failedTests = (build) => [...new Set(build.shards.flatMap((shard) => shard.tests ?? shard.test ?? []))];
export const runTime = (build) => build.started_at && duration((build.ended_at ?? now()) - build.started_at);

export function buildPage(id) {
  const panel = buildPanel((build, shard) => `#/builds/${build}?shard=${shard}`);

  async function load(status, parameters) {
    const build = await get(`builds/${id}`);
    return () => {
      document.title = `Build ${build.id} · Tollgate`;
      panel.show(build, parameters.get("shard"));
    };
  }

  return { element: panel.element, load };
}

export function buildPanel(shardUrl) {
  const [details, log] = [h("div.stack"), logView()];
  const element = h("section.card.build", { hidden: "" }, details, log.element);

  // An `excused` build failed, but not by the fault of the change whose page this is.
  function show(build, wanted, excused) {
    element.hidden = !build;
    const shards = build?.shards ?? [];
    const failed = shards.find((each) => each.outcome && each.outcome !== "passed");
    const shard = shards.find((each) => String(each.shard) === wanted) ?? failed ?? shards[0];
    const tab = (each) =>
      h(
        "a.button",
        { href: shardUrl(build.id, each.shard), "aria-current": each === shard && "true", title: outcomeOf(build, each) },
        h(`i.${excused && each.outcome !== "passed" ? "grey" : tone(each.test && !each.outcome ? "failed" : outcomeOf(build, each))}`),
        `${each.job} ${each.shard}`,
      );
    if (build) patch(details, describe(build, excused), shard && h("nav.shards", {}, shards.map(tab), describeShard(build, shard)));
    log.follow(build, shard);
  }

  return { element, show };
}

function outcomeOf(build, shard) {
  return shard.outcome ?? (build.state === "running" ? "running" : "stopped");
}

function describeShard(build, shard) {
  const took = shard.seconds === null ? (shard.test ? ` after ${shard.test} failed` : "") : ` after ${duration(shard.seconds)}`;
  return h("span.dim", {}, `${sentence(outcomeOf(build, shard))}${took}, on ${shard.worker} of ${shard.machine}`);
}

function describeCheck(check) {
  const isLink = /^https?:\/\//.test(check.url);
  return [isLink ? h("a", { href: check.url, rel: "noreferrer" }, check.name) : check.name, ` (${check.said || check.state})`];
}

function describe(build, excused) {
  const code = (text) => h("code", {}, text);
  const tests = failedTests(build);
  return [
    heading([`Build ${build.id} `, pill(build.state, excused ? "grey" : undefined)], build.started_at && `started ${moment(build.started_at)}`),
    facts({
      Kind: kindOf(build),
      Change: build.change && changeLink(build.change),
      Base: hash(build.base),
      Tree: hash(build.tree),
      Branch: build.ci && code(build.ci.branch),
      Checks: build.ci && several(build.ci.checks, Infinity, describeCheck),
      Attempt: build.attempt,
      "Jobs that its diff did not call for": several(build.skipped_jobs ?? [], MOST_TESTS, code),
      Ran: runTime(build),
      [tests.length > 1 ? "Failing tests" : "Failing test"]: several(tests, MOST_TESTS, code),
      "Quarantined, but not excused": several(build.withheld, MOST_TESTS, ({ test, change }) => [code(test), change > 0 && [" (change ", changeLink(change), " edits its file)"]]),
      "Why it was built": build.why && linked(build.why),
      Note: build.note && linked(build.note),
      Conflicts: several(build.conflicts, MOST_CONFLICTS, code),
      "Changes ahead, nearest first": several(build.ahead.toReversed(), MOST_AHEAD, changeLink),
    }),
  ];
}
