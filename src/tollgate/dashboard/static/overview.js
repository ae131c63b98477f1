// The front page: the chain, the queue, the pool and the plots.

import { ApiError, get, getOverview } from "./api.js";
import { chain } from "./chain.js";
import { classes } from "./classes.js";
import { h, patch } from "./dom.js";
import { ago, count, duration, percent, sentence, sum } from "./format.js";
import { endedList, filterOf, narrows, queueList } from "./lists.js";
import { card, doubtPill, empty, pill, titleLink } from "./parts.js";
import { plots } from "./plots.js";
import { pool } from "./pool.js";

// The chain shows the front of the queue. The table pages through all of it.
const CHAIN_LENGTH = 600;
const LIST_ROWS = 6;
const DIRECTIONS = { growing: ["amber", "↗"], steady: ["grey", "→"], shrinking: ["green", "↘"] };

export function overviewPage() {
  const element = h("div.overview");

  async function load(status, parameters, overview) {
    const parts = narrows(filterOf(parameters)) ? results : everything;
    const content = await parts(overview, parameters);
    return () => {
      document.title = `${status.paused ? "Paused, " : ""}${count(status.queued)} queued · Tollgate`;
      element.classList.toggle("filtered", parts === results);
      patch(element, content);
    };
  }

  return { element, load, read: getOverview, filters: true };
}

const isUnread = (part) => typeof part === "string";

function required(part) {
  if (isUnread(part)) throw new ApiError(503, part);
  return part;
}

const frontOf = (queue) => ({ changes: required(queue).chain, total: queue.total });

async function everything({ status, queue: firstPage, ended, machines, trends }, parameters) {
  const front = frontOf(firstPage);
  const queue = await queueList("/", parameters, firstPage);
  // The queue is worth showing even if the history or the pool can't be read.
  const side = h("div.side", {}, suspects(front.changes), endings(isUnread(ended) ? { message: ended } : ended), pool(isUnread(machines) ? { message: machines } : { machines }));
  return [tiles(status, front), outlook(status), classes(status), chain(status, front, () => true), plots(status, required(trends)), queue, side];
}

// What matches comes first, so that a phone shows it without scrolling.
async function results({ status, queue }, parameters) {
  const front = frontOf(queue);
  const [matching, ended] = await Promise.all([get("changes", { ...filterOf(parameters), limit: CHAIN_LENGTH }), endedList("/", parameters)]);
  const lists = [await queueList("/", parameters, matching), ended];
  const ids = new Set(matching.changes.map((change) => change.id));
  const strip = chain(status, front, (change) => ids.has(change.id));
  return [matching.total ? lists : lists.toReversed(), strip, matching.changes.some((change) => change.suspect) && suspects(matching.changes)];
}

function tile(name, value, note, ...extra) {
  return h("div.card.tile", {}, h("h2", {}, name), h("p.figure", {}, value), h("p.dim", {}, note), extra);
}

function tiles(status, { changes, total }) {
  const { busy, live } = status.workers;
  // A drained machine finishes its builds, but its workers no longer count as live.
  const present = Math.max(busy, live);
  const oldest = Math.min(...changes.map((change) => change.approved_at));
  const meter = h("div.meter", {}, h("div", { style: `width: ${percent(busy, present)}` }));
  return h(
    "div.tiles",
    {},
    tile("Queued", count(total), total ? `oldest approved ${ago(oldest)}` : "nothing is waiting"),
    tile("Window", count(status.window), "most changes in the chain"),
    tile("Builds running", count(status.builds_running), `${count(status.builds_waiting)} waiting for workers${status.aside_running ? `, and ${count(status.aside_running)} more running that decide nothing` : ""}`),
    tile("Suspects", count(sum(changes, (change) => change.suspect)), total > changes.length ? `among the first ${changes.length}` : "expected to fail"),
    tile("Workers busy", [count(busy), h("small", {}, ` of ${count(present)}`)], null, meter),
    tile("Build time", status.run_seconds === null ? "–" : duration(status.run_seconds), "of recent passes"),
  );
}

function outlook({ backlog }) {
  const [colour, arrow] = DIRECTIONS[backlog?.direction] ?? [];
  return h("p.card.outlook", { hidden: !backlog && "" }, backlog && [h(`span.pill.${colour}`, {}, `${arrow} Queue ${backlog.direction}`), " ", backlog.summary]);
}

function suspects(changes) {
  const found = changes.filter((change) => change.suspect);
  const items = found
    .slice(0, LIST_ROWS)
    .map((change) => h("li", {}, titleLink(change), h("span.dim", {}, `position ${change.position}`)));
  const aside = found.length > LIST_ROWS && `first ${LIST_ROWS} of ${found.length}`;
  return card("suspects", "Suspects", aside, items.length ? h("ul.list", {}, items) : empty("Nobody is suspected."));
}

function endings({ changes = [], message }) {
  const items = changes.map((change) =>
    h("li", {}, titleLink(change), h("span.dim", {}, ago(change.ended_at)), pill(change.state), doubtPill(change)),
  );
  const body = items.length ? h("ul.list", {}, items) : empty(message ? `${sentence(message)}.` : "None yet.");
  return card("endings", "Latest endings", h("a", { href: "#/history" }, "All history"), body);
}
