// Why the queue is slow now, and waits and worker time by day, by class and by project.

import { get } from "./api.js";
import { h, patch } from "./dom.js";
import { count, duration, percent, plural, share, workTime } from "./format.js";
import { adminsWords, card, empty, glossary, indexing, linked, row, table } from "./parts.js";

const SPANS = [1, 7, 30];
const USES = {
  useful: ["Useful", "Builds that merged or failed a change.", "blue"],
  scouts: ["Scouts", "Side builds that find out which changes fail, and why. They never merge or fail one.", "violet"],
  discarded: ["Discarded", "Builds that were cancelled, lost, repeated or not needed in the end.", "amber"],
  hung: ["Hung", "Builds that ran out of time, or were stopped after they went silent.", "red"],
  main: ["Controls", "Builds of main without a suspect, which tell whether main or the test system is at fault.", "grey"],
};
const COLUMNS = [
  ["Wait", "The time from a change's approval to its verdict. The slowest 1% waited at least the time shown."],
  ["Worker time", "How long workers were busy, added up over all of them. The bar shows what it went to."],
  ["Project", "The directory in which a change touched the most files."],
];

export function reportPage() {
  const element = h("div.stack");

  async function load(status, parameters) {
    const days = Math.min(90, Math.max(1, parseInt(parameters.get("days")) || 7));
    const report = await get("report", { days });
    const spans = SPANS.map((span) => h("a.button", { href: `#/report?days=${span}`, "aria-current": span === days && "true" }, span > 1 ? `${span} days` : "Today"));
    const more = report.more_projects > 0 && `and ${count(report.more_projects)} more`;
    const paused = report.paused_share > 0 && h("p.dim.about", {}, `Merging was paused for ${share(report.paused_share, 1)} of the time that these changes waited.`);
    const uses = Object.keys(USES).filter((use) => report.total.worker_seconds[use] > 0);
    return () => {
      document.title = "Report · Tollgate";
      patch(
        element,
        causes(report.slow_now, status),
        card("usage.days", "By day, in UTC", spans, indexing(report.unindexed), usage("Day", report.days.length > 1 ? [...report.days, report.total] : report.days), paused),
        report.classes.length > 0 && card("usage.classes", "By class", null, usage("Class", report.classes)),
        card("usage.projects", "By project", more, usage("Project", report.projects)),
        report.days.length > 0 && card("words", "What the words mean", null, glossary([...COLUMNS, ...uses.map((use) => USES[use])])),
      );
    };
  }

  return { element, load, slow: true };
}

function causes(delays, status) {
  const items = delays.map((delay) =>
    h(
      "li",
      {},
      h("b", {}, share(delay.share, 1)),
      h("div", {}, h("p", {}, linked(delay.summary, adminsWords(status)), ". ", h("span.dim", {}, `It has held up ${plural(delay.changes, "change")}, for ${workTime(delay.wait_seconds)} in all.`)), h("div.meter", {}, h("div", { style: `width: ${percent(delay.share, 1)}` }))),
    ),
  );
  return card("causes", "Why the queue is slow now", items.length > 0 && "as shares of the time that the queued changes have waited so far", items.length ? h("ol", {}, items) : empty("Nothing is waiting now."));
}

function failures({ failed, pending, overturned }) {
  const notes = [pending && `${count(pending)} not yet confirmed`, overturned && `${count(overturned)} overturned`].filter(Boolean);
  return notes.length ? `${count(failed)} (${notes.join(", ")})` : count(failed);
}

function usage(kind, entries) {
  if (!entries.length) return empty("Nothing has ended in this time.");
  const wait = (seconds) => (seconds === null ? "–" : duration(seconds));
  const rows = entries.map(({ name, worker_seconds: work, ...entry }) => {
    const uses = Object.entries(USES).filter(([use]) => work[use] > 0);
    const shares = uses.map(([use, [word]]) => `${word}: ${share(work[use], work.total)}`).join("\n");
    const parts = uses.map(([use, [, , colour]]) => h(`i.${colour}`, { style: `flex: ${work[use] / work.total}` }));
    return row([
      h("span.name", {}, name === "all" && kind === "Day" ? "In all" : name),
      count(entry.merged),
      failures(entry),
      wait(entry.wait_p50_seconds),
      wait(entry.wait_p99_seconds),
      workTime(work.total),
      share(work.useful, work.total),
      h("div.shares", { title: shares, role: "img", "aria-label": shares }, parts),
    ]);
  });
  return table([kind, "Merged", "Failed", "Median wait", "Slowest 1%", "Worker time", "Useful", ""], rows);
}
