// The quarantined tests, those that are proven flaky, and apart from them those that only may be. Worst first.

import { actionButton } from "./actions.js";
import { get } from "./api.js";
import { h, patch } from "./dom.js";
import { ago, count, moment, plural, workTime } from "./format.js";
import { buildUrl, card, changeUrl, empty, glossary, indexing, pill, row, table } from "./parts.js";

const MOST_TESTS = 200;
const HEADS = ["Test", "Failed", "First", "Last", "Builds lost", "Worker time", "Delay"];
const PROVEN = "Each of these has both failed and passed on exactly the same code.";
const UNPROVEN =
  "Each of these failed in a build whose changes all went on to merge unchanged, but no repeat of that build has passed. " +
  "It may be flaky, or something that landed in between may have repaired it.";
const QUARANTINED = "Jobs may excuse these, except in a build that holds an unlanded edit of the test's own file.";
const SUGGESTED = "These have cost the most waiting. The gate never quarantines a test unasked.";
const STANDING_TONES = { mended: "green", flaky: "amber", broken: "red" };
const COLUMNS = [
  ["Failed", "How often it failed on code that turned out to be good, out of all the builds that ran since it first did."],
  ["First, last", "The change whose build it first failed like that, and when it last did."],
  ["Builds lost", "The builds that it failed, and those that were cancelled because of that. A build that passed all the same is not lost."],
  ["Worker time", "How long those builds kept workers busy, added up over all of them."],
  ["Delay", "How much longer the changes in those builds waited, added up over all of them."],
];

export function flakesPage() {
  const element = h("div.stack");

  async function load() {
    const [{ flakes, unindexed, suggested, quarantine }, { right }] = await Promise.all([get("flakes", { limit: MOST_TESTS }), get("me")]);
    const isAdmin = right === "admin";
    const mayAdd = isAdmin && !quarantine.refusal;
    const listing = (about, list) => [h("p.dim.about", {}, about), table([...HEADS, ...(mayAdd ? [""] : [])], list.map((flake) => flakeRow(flake, mayAdd)))];
    const [proven, unproven] = [true, false].map((wanted) => flakes.filter((flake) => flake.proven === wanted));
    const aside = (list) => (flakes.length === MOST_TESTS && list.includes(flakes.at(-1)) ? `the worst ${list.length}` : plural(list.length, "test"));
    return () => {
      document.title = "Flaky tests · Tollgate";
      patch(
        element,
        suggested.length > 0 && suggestions(suggested, mayAdd),
        (quarantine.tests.length > 0 || mayAdd) && quarantined(quarantine.tests, isAdmin, mayAdd),
        card("flakes.proven", "Flaky tests", aside(proven), indexing(unindexed), proven.length ? listing(PROVEN, proven) : empty("No test has both failed and passed on the same code.")),
        unproven.length > 0 && card("flakes.unproven", "Not proven flaky", aside(unproven), listing(UNPROVEN, unproven)),
        flakes.length > 0 && card("words", "What the words mean", null, glossary(COLUMNS)),
      );
    };
  }

  return { element, load, slow: true };
}

const addButton = (test) => actionButton("quarantine", null, test, "Quarantine…");

function suggestions(flakes, mayAdd) {
  const rows = flakes.map((flake) => row([h("code.name", {}, flake.test), workTime(flake.wait_seconds), mayAdd && addButton(flake.test)]));
  return card("quarantine.suggested", "Worth a quarantine", null, h("p.dim.about", {}, SUGGESTED), table(["Test", "Delay", ""], rows));
}

function quarantined(tests, isAdmin, mayAdd) {
  const rows = tests.map((each) =>
    row([
      h("code.name", { title: `Its own files: ${each.own_files}` }, each.test),
      pill(each.summary, each.missing_files.length ? "red" : (STANDING_TONES[each.standing] ?? "grey")),
      [h("bdi", {}, each.reason), each.by && h("span.dim", {}, ` (${each.by})`)],
      moment(each.until),
      isAdmin && actionButton("unquarantine", null, each.test, "End"),
    ]),
  );
  const body = tests.length ? [h("p.dim.about", {}, QUARANTINED), table(["Test", "Since then", "Reason", "Until", ""], rows)] : empty("No test is quarantined.");
  return card("quarantine.listed", "Quarantined", mayAdd && addButton(null), body);
}

function flakeRow(flake, mayAdd) {
  const [href, label] = flake.since_change ? [changeUrl(flake.since_change), `change ${flake.since_change}`] : [buildUrl(flake.first_build), `build ${flake.first_build}`];
  return row([
    [h("code.name", {}, flake.test), flake.quarantine && [" ", pill("quarantined", "violet")]],
    `${count(flake.failures)} of ${plural(flake.runs, "build")}`,
    h("a", { href, title: moment(flake.first_at) }, label),
    h("a", { href: buildUrl(flake.last_build), title: `Build ${flake.last_build}` }, ago(flake.last_at)),
    count(flake.wasted_runs),
    workTime(flake.worker_seconds),
    workTime(flake.wait_seconds),
    ...(mayAdd ? [!flake.quarantine && addButton(flake.test)] : []),
  ]);
}
