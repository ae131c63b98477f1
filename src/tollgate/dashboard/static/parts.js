// Pieces that several pages share.

import { query } from "./api.js";
import { h } from "./dom.js";
import { count, sentence } from "./format.js";

// The colour of each state of a change, a build or a shard.
const TONES = {
  waiting: "grey", scouting: "violet", building: "blue", running: "blue", landing: "teal", suspect: "amber",
  passed: "green", merged: "green", failed: "red", timeout: "red", lost: "amber",
};

export const tone = (state) => TONES[state] ?? "grey";
export const pill = (state, colour = tone(state)) => h(`span.pill.${colour}`, {}, state);
export const hash = (id) => id && h("code", { title: id }, id.slice(0, 10));
export const empty = (text) => h("p.empty", {}, text);
export const changeUrl = (id, parameters = {}) => `#/changes/${id}${query(parameters)}`;
export const buildUrl = (id) => `#/builds/${id}`;
export const indexing = (left) => left > 0 && h("p.banner.blue", {}, `The gate is still indexing its history, so about ${count(left)} older entries are left out.`);
export const changeLink = (id) => h("a", { href: changeUrl(id) }, id);
export const authorLink = (author) => h("a.quiet", { href: `#/${query({ author })}` }, author);
export const verdictOf = (change) => sentence(change.verdict.replace(/^Change \d+ (was )?/, ""));
export const titleOf = (change) => change.title || change.commit.slice(0, 10);

export function standing(change) {
  if (change.state !== "queued") return change.state;
  return change.suspect ? "suspect" : change.phase;
}

// For a failure that may not stand, or that has not.
export function doubtPill(change) {
  if (change.confirmation === "overturned") return pill("overturned", "amber");
  return change.awaits_proof && pill("not yet confirmed", "amber");
}

export function titleLink(change) {
  return h("a.title", { href: changeUrl(change.id), title: change.title }, h("span.id", {}, change.id), h("bdi", {}, titleOf(change)));
}

// One of the gate's own sentences, with a link for each build or change that it names. It may quote a person.
export function linked(text, quoted) {
  if (quoted && text.includes(quoted)) return text.split(quoted).map((part, index) => [index > 0 && quoted, linked(part)]);
  return text.split(/\b((?:build|scout|change) \d+)\b/i).map((part, index) => {
    if (index % 2 === 0) return part;
    const [noun, id] = part.toLowerCase().split(" ");
    return h("a", { href: noun === "change" ? changeUrl(id) : buildUrl(id) }, part);
  });
}

export const adminsWords = (status) => status.paused_by && status.paused;

export function heading(title, aside) {
  return h("div.heading", {}, h("h2", {}, title), h("div.aside", {}, aside));
}

export function card(name, title, aside, ...body) {
  return h(`section.card.${name}`, {}, heading(title, aside), body);
}

// On a narrow screen the heads are hidden, and each cell shows its own.
export function table(heads, rows) {
  for (const each of rows) heads.forEach((head, column) => (each.children[column].dataset.head = head));
  return h("table", {}, h("thead", {}, h("tr", {}, heads.map((head) => h("th", {}, head)))), h("tbody", {}, rows));
}

export function row(cells, attributes = {}) {
  return h("tr", attributes, cells.map((cell) => h("td", {}, cell)));
}

// Entries without a value are left out.
export function facts(entries) {
  const known = Object.entries(entries).filter(([, value]) => value);
  return h("dl.facts", {}, known.map(([name, value]) => h("div", {}, h("dt", {}, name), h("dd", {}, value))));
}

// The first `most` of `items`, with commas, and how many more there are.
export function several(items, most, show) {
  const more = items.length > most && ` and ${items.length - most} more`;
  return items.length > 0 && [items.slice(0, most).map((item, index) => [index > 0 && ", ", show(item)]), more];
}

// Explains the words of a table, each with its colour if it has one.
export function glossary(entries) {
  return h("dl.glossary", {}, entries.map(([word, meaning, colour]) => h("div", {}, h("dt", {}, colour && h(`i.${colour}`), word), h("dd", {}, meaning))));
}

export function legend(entries) {
  return h("ul.legend", {}, entries.map(([colour, ...label]) => h("li", {}, h(`i.${colour}`), label)));
}
