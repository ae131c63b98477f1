// The front page: the chain, the queue, the pool and the plots.

import { get, now, query } from "./api.js";
import { chain } from "./chain.js";
import { h, patch } from "./dom.js";
import { ago, count, duration, percent, plural, soon, sum } from "./format.js";
import { authorLink, card, empty, pill, row, standing, table, titleLink } from "./parts.js";
import { plots } from "./plots.js";
import { pool } from "./pool.js";

// The chain shows the front of the queue. The table pages through all of it.
const CHAIN_LENGTH = 600;
const PAGE_ROWS = 20;
const LIST_ROWS = 6;

export function overviewPage() {
  const element = h("div.overview");

  async function load(status, parameters) {
    const author = parameters.get("author") ?? "";
    const pageNumber = Math.max(0, parseInt(parameters.get("page")) || 0);
    const [front, listed, ended, { machines }, trends] = await Promise.all([
      get("changes", { limit: CHAIN_LENGTH }),
      get("changes", { author, offset: pageNumber * PAGE_ROWS, limit: PAGE_ROWS }),
      get("changes", { author, state: "ended", limit: LIST_ROWS }),
      get("machines"),
      get("trends"),
    ]);
    const matches = (change) => change.author.toLowerCase().includes(author.toLowerCase());
    return () => {
      document.title = `${status.paused ? "Paused, " : ""}${count(front.total)} queued · Tollgate`;
      patch(
        element,
        tiles(status, front),
        chain(status, front, matches),
        plots(trends),
        queue(listed, author, pageNumber),
        h("div.side", {}, pool(machines), suspects(front.changes.filter(matches)), endings(ended.changes)),
      );
    };
  }

  return { element, load };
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
    tile("Builds running", count(status.builds_running), `${count(status.builds_waiting)} waiting for workers`),
    tile("Suspects", count(sum(changes, (change) => change.suspect)), total > changes.length ? `among the first ${changes.length}` : "expected to fail"),
    tile("Workers busy", [count(busy), h("small", {}, ` of ${count(present)}`)], null, meter),
    tile("Build time", status.run_seconds === null ? "–" : duration(status.run_seconds), "of recent passes"),
  );
}

function queue({ changes, total }, author, pageNumber) {
  const first = pageNumber * PAGE_ROWS;
  const turn = (label, page, possible) => h("a.button", { href: possible && `#/${query({ author, page })}` }, label);
  const pager = (total > PAGE_ROWS || pageNumber > 0) && [
    changes.length > 0 && `${count(first + 1)}–${count(first + changes.length)} of ${count(total)}`,
    turn("Previous", Math.min(pageNumber, Math.ceil(total / PAGE_ROWS)) - 1, pageNumber > 0),
    turn("Next", pageNumber + 1, first + PAGE_ROWS < total),
  ];
  const rows = changes.map((change) =>
    row([
      count(change.position),
      [titleLink(change), change.urgent && h("span.pill.red", {}, "urgent")],
      authorLink(change.author),
      h("span", { title: `Waiting for ${change.waiting_for}` }, pill(standing(change))),
      duration(now() - change.approved_at),
      change.expected_at ? soon(change.expected_at) : "–",
    ]),
  );
  const body = rows.length
    ? table(["#", "Change", "Author", "State", "Waited", "Verdict"], rows)
    : empty(total ? "The queue is shorter now." : `Nothing ${author ? "by this author " : ""}is queued.`);
  return card("queue", author ? `Queue, by ${author}` : "Queue", pager || plural(total, "change"), body);
}

function suspects(changes) {
  const found = changes.filter((change) => change.suspect);
  const items = found
    .slice(0, LIST_ROWS)
    .map((change) => h("li", {}, titleLink(change), h("span.dim", {}, `position ${change.position}`)));
  const aside = found.length > LIST_ROWS && `first ${LIST_ROWS} of ${found.length}`;
  return card("suspects", "Suspects", aside, items.length ? h("ul.list", {}, items) : empty("Nobody is suspected."));
}

function endings(changes) {
  const items = changes.map((change) =>
    h("li", {}, titleLink(change), h("span.dim", {}, ago(change.ended_at)), pill(change.state)),
  );
  return card("endings", "Latest endings", null, items.length ? h("ul.list", {}, items) : empty("None yet."));
}
