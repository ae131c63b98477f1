// The tables of queued and of ended changes, in pages, under the filter in the address.

import { get, now, query } from "./api.js";
import { h, patch } from "./dom.js";
import { ago, count, duration, expected, moment, plural } from "./format.js";
import { authorLink, card, doubtPill, empty, indexing, linked, pill, row, standing, table, titleLink, verdictOf } from "./parts.js";

const PAGE_ROWS = 20;
const LAST_PAGE = 10 ** 9;

export const filterOf = (parameters) => ({ q: parameters.get("q")?.trim(), author: parameters.get("author"), exact_author: parameters.has("author") });
export const narrows = (filter) => Boolean(filter.q || filter.author);

// `name` is the parameter that holds this list's page number. `firstPage` is given if it has been read.
async function readPage(state, name, path, parameters, firstPage) {
  const [filter, number] = [filterOf(parameters), Math.min(LAST_PAGE, Math.max(0, parseInt(parameters.get(name)) || 0))];
  const known = !number && firstPage && { ...firstPage, changes: firstPage.changes.slice(0, PAGE_ROWS) };
  const { changes, total, unindexed } = known || (await get("changes", { ...filter, state, offset: number * PAGE_ROWS, limit: PAGE_ROWS }));
  const first = number * PAGE_ROWS;
  const turn = (label, page, possible) => h("a.button", { href: possible && `#${path}${query({ ...Object.fromEntries(parameters), [name]: page })}` }, label);
  const pager = (total > PAGE_ROWS || number > 0) && [
    changes.length > 0 && `${count(first + 1)}–${count(first + changes.length)} of ${count(total)}`,
    turn("Previous", Math.min(number, Math.ceil(total / PAGE_ROWS)) - 1, number > 0),
    turn("Next", number + 1, first + PAGE_ROWS < total),
  ];
  const suffix = [filter.q && `, matching ${filter.q}`, filter.author && `, by ${filter.author}`];
  const nothing = total ? "The list does not reach this page." : narrows(filter) && "Nothing here matches.";
  return { changes, unindexed, suffix, nothing, aside: pager || plural(total, "change") };
}

export async function queueList(path, parameters, firstPage) {
  const { changes, suffix, nothing, aside } = await readPage("queued", "page", path, parameters, firstPage);
  const rows = changes.map((change) =>
    row([
      count(change.position),
      [titleLink(change), change.urgent && h("span.pill.red", {}, "urgent")],
      authorLink(change.author),
      h("span", { title: `Waiting for ${change.waiting_for}` }, pill(standing(change))),
      duration(now() - change.approved_at),
      [expected(change) ?? "–", change.overdue && h("b", {}, ", overdue")],
    ]),
  );
  const body = rows.length ? table(["#", "Change", "Author", "State", "Waited", "Verdict"], rows) : empty(nothing || "Nothing is queued.");
  return card("queue", ["Queue", suffix], aside, body);
}

export async function endedList(path, parameters) {
  const { changes, unindexed, suffix, nothing, aside } = await readPage("ended", "ended", path, parameters);
  const rows = changes.map((change) =>
    row([
      titleLink(change),
      authorLink(change.author),
      [pill(change.state), doubtPill(change)],
      h("span", { title: moment(change.ended_at) }, ago(change.ended_at)),
      linked(verdictOf(change)),
    ]),
  );
  const body = rows.length ? table(["Change", "Author", "State", "Ended", "Verdict"], rows) : empty(nothing || "Nothing has ended yet.");
  return card("ended", ["Ended", suffix], aside, indexing(unindexed), body);
}

export function historyPage() {
  const element = h("div.stack");

  async function load(status, parameters) {
    const list = await endedList("/history", parameters);
    return () => {
      document.title = "History · Tollgate";
      patch(element, list);
    };
  }

  return { element, load, filters: true };
}
