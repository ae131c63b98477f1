// The tests that are proven flaky, and apart from them those that only may be. Worst first.

import { get } from "./api.js";
import { h, patch } from "./dom.js";
import { ago, count, moment, plural, workTime } from "./format.js";
import { buildUrl, card, changeUrl, empty, glossary, indexing, row, table } from "./parts.js";

const MOST_TESTS = 200;
const PROVEN = "Each of these has both failed and passed on exactly the same code.";
const UNPROVEN =
  "Each of these failed in a build whose changes all went on to merge unchanged, but no repeat of that build has passed. " +
  "It may be flaky, or something that landed in between may have repaired it.";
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
    const { flakes, unindexed } = await get("flakes", { limit: MOST_TESTS });
    const [proven, unproven] = [true, false].map((wanted) => flakes.filter((flake) => flake.proven === wanted));
    const aside = (list) => (flakes.length === MOST_TESTS && list.includes(flakes.at(-1)) ? `the worst ${list.length}` : plural(list.length, "test"));
    return () => {
      document.title = "Flaky tests · Tollgate";
      patch(
        element,
        card("flakes.proven", "Flaky tests", aside(proven), indexing(unindexed), proven.length ? listing(PROVEN, proven) : empty("No test has both failed and passed on the same code.")),
        unproven.length > 0 && card("flakes.unproven", "Not proven flaky", aside(unproven), listing(UNPROVEN, unproven)),
        flakes.length > 0 && card("words", "What the words mean", null, glossary(COLUMNS)),
      );
    };
  }

  return { element, load, slow: true };
}

function listing(about, flakes) {
  return [h("p.dim.about", {}, about), table(["Test", "Failed", "First", "Last", "Builds lost", "Worker time", "Delay"], flakes.map(flakeRow))];
}

function flakeRow(flake) {
  const [href, label] = flake.since_change ? [changeUrl(flake.since_change), `change ${flake.since_change}`] : [buildUrl(flake.first_build), `build ${flake.first_build}`];
  return row([
    h("code.name", {}, flake.test),
    `${count(flake.failures)} of ${plural(flake.runs, "build")}`,
    h("a", { href, title: moment(flake.first_at) }, label),
    h("a", { href: buildUrl(flake.last_build), title: `Build ${flake.last_build}` }, ago(flake.last_at)),
    count(flake.wasted_runs),
    workTime(flake.worker_seconds),
    workTime(flake.wait_seconds),
  ]);
}
