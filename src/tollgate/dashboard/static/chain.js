// The queue as a strip of cells that runs from main, one for each change.

import { now } from "./api.js";
import { h } from "./dom.js";
import { count, percent } from "./format.js";
import { card, changeUrl, empty, legend, standing, titleOf, tone } from "./parts.js";

const STANDINGS = ["landing", "passed", "building", "scouting", "waiting", "suspect"];
// So that colour is not the only sign.
const MARKS = { suspect: "!", passed: "✓", landing: "←" };
// Up to this many, a cell has room for its change's id.
const MOST_LABELLED = 120;

export function chain(status, { changes, total }, matches) {
  if (!total) return card("chain", "Chain", null, empty(`Nothing is queued for ${status.branch}. Approved changes appear here.`));
  const labelled = changes.length <= MOST_LABELLED;
  const cells = changes.map((change) => [
    change.position === status.window + 1 && h("span.edge", {}, "window ends"),
    cell(change, status, labelled, matches(change)),
  ]);
  const rest = total > changes.length && h("span.edge", {}, `+ ${count(total - changes.length)} more`);
  const strip = h(labelled ? "div.cells.labelled" : "div.cells", {}, h("span.root", {}, status.branch), cells, rest);
  const tally = STANDINGS.map((name) => {
    const number = changes.filter((change) => standing(change) === name).length;
    return [tone(name), name, h("b", {}, count(number))];
  });
  return card("chain", "Chain", legend(tally), strip);
}

function cell(change, status, labelled, matched) {
  const state = standing(change);
  const title = `${change.position}. ${titleOf(change)}\nChange ${change.id} by ${change.author}: ${state}\nWaiting for ${change.waiting_for}`;
  const style = state === "building" && `--done: ${progress(change, status.run_seconds)}`;
  return h(
    `a.cell.${tone(state)}${matched ? "" : ".faded"}`,
    // The table leads to the same pages, so the keyboard need not pass through hundreds of cells.
    { href: changeUrl(change.id), title, "aria-label": title, tabindex: -1, style },
    MARKS[state],
    labelled && ` ${change.id}`,
  );
}

function progress(change, runSeconds) {
  if (!change.building_since || !runSeconds) return "0%";
  return percent(Math.min(runSeconds, Math.max(0, now() - change.building_since)), runSeconds);
}
