// Why the queue is slow now, and waits and worker time by day and by project.

import { get } from "./api.js";
import { h, patch } from "./dom.js";
import { count, duration, percent, plural, workTime } from "./format.js";
import { card, empty, indexing, legend, linked, row, table } from "./parts.js";

const SPANS = [1, 7, 30];
const USES = { useful: "blue", scouts: "violet", discarded: "amber", hung: "red", main: "grey" };

export function reportPage() {
  const element = h("div.stack");

  async function load(status, parameters) {
    const days = Math.min(90, Math.max(1, parseInt(parameters.get("days")) || 7));
    const report = await get("report", { days });
    const spans = SPANS.map((span) => h("a.button", { href: `#/report?days=${span}`, "aria-current": span === days && "true" }, span > 1 ? `${span} days` : "Today"));
    const more = report.more_projects > 0 && `and ${count(report.more_projects)} more`;
    const about = "Only a build that decided a change, and did not hang, is useful. Days are in UTC.";
    return () => {
      document.title = "Report · Tollgate";
      patch(
        element,
        causes(report.slow_now),
        card("usage.days", "By day", spans, h("p.dim.about", {}, about), indexing(report.unindexed), usage("Day", report.days.length > 1 ? [...report.days, report.total] : report.days)),
        card("usage.projects", "By project", more, usage("Project", report.projects)),
      );
    };
  }

  return { element, load, slow: true };
}

function causes(delays) {
  const items = delays.map((delay) =>
    h(
      "li",
      {},
      h("b", {}, percent(delay.share, 1)),
      h("div", {}, h("p", {}, linked(delay.summary), ". ", h("span.dim", {}, `${plural(delay.changes, "change")}, ${workTime(delay.wait_seconds)} in all`)), h("div.meter", {}, h("div", { style: `width: ${percent(delay.share, 1)}` }))),
    ),
  );
  return card("causes", "Why the queue is slow now", items.length > 0 && "share of the queued changes' waiting", items.length ? h("ol", {}, items) : empty("Nothing is waiting now."));
}

function usage(kind, entries) {
  if (!entries.length) return empty("Nothing has ended in this time.");
  const wait = (seconds) => (seconds === null ? "–" : duration(seconds));
  const rows = entries.map(({ name, worker_seconds: work, ...entry }) => {
    const shares = Object.keys(USES).map((use) => `${use}: ${percent(work[use], work.total)}`).join("\n");
    const parts = Object.entries(USES).map(([use, colour]) => work[use] > 0 && h(`i.${colour}`, { style: `flex: ${work[use] / work.total}` }));
    return row([
      h("span.name", {}, name === "all" && kind === "Day" ? "In all" : name),
      count(entry.merged),
      count(entry.failed),
      wait(entry.wait_p50_seconds),
      wait(entry.wait_p99_seconds),
      workTime(work.total),
      work.total ? percent(work.useful, work.total) : "–",
      h("div.shares", { title: shares, role: "img", "aria-label": shares }, parts),
    ]);
  });
  const key = legend(Object.entries(USES).map(([use, colour]) => [colour, use === "main" ? "main alone" : use]));
  return [table([kind, "Merged", "Failed", "Median wait", "Slowest 1%", "Worker time", "Useful", ""], rows), h("div.aside.below", {}, key)];
}
