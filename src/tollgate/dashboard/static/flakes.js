// The flaky tests, worst first.

import { get } from "./api.js";
import { h, patch } from "./dom.js";
import { ago, count, moment, plural, workTime } from "./format.js";
import { buildUrl, card, changeUrl, empty, indexing, row, table } from "./parts.js";

const MOST_TESTS = 200;

export function flakesPage() {
  const element = h("div.stack");

  async function load() {
    const { flakes, unindexed } = await get("flakes", { limit: MOST_TESTS });
    const heads = ["Test", "Flaked", "Since", "Last", "Runs lost", "Worker time", "Waiting"];
    const body = flakes.length ? table(heads, flakes.map(flakeRow)) : empty("No test has flaked in the builds on record.");
    const about = "A test flaked if it failed on good code: the same tree also passed, or every change in the build went on to merge as it was.";
    const aside = flakes.length === MOST_TESTS ? `the worst ${MOST_TESTS}` : plural(flakes.length, "test");
    return () => {
      document.title = "Flaky tests · Tollgate";
      patch(element, card("flakes", "Flaky tests", aside, h("p.dim.about", {}, about), indexing(unindexed), body));
    };
  }

  return { element, load, slow: true };
}

function flakeRow(flake) {
  const [href, label] = flake.since_change ? [changeUrl(flake.since_change), `change ${flake.since_change}`] : [buildUrl(flake.first_build), `build ${flake.first_build}`];
  return row([
    h("code.name", {}, flake.test),
    `${count(flake.failures)} of ${plural(flake.runs, "run")}`,
    h("a", { href, title: moment(flake.first_at) }, label),
    h("a", { href: buildUrl(flake.last_build), title: `Build ${flake.last_build}` }, ago(flake.last_at)),
    count(flake.wasted_runs),
    workTime(flake.worker_seconds),
    workTime(flake.wait_seconds),
  ]);
}
