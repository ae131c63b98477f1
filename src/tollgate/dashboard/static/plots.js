// The queue's length, approvals and verdicts, waits and worker time over the last day, or since the gate began.

import { now } from "./api.js";
import { h, svg } from "./dom.js";
import { clock, count, duration, percent, rate, sum } from "./format.js";
import { card, empty, legend } from "./parts.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [340, 124, 46, 8, 20];
const MOST_BARS = 24;
const LEAST_BARS = 12;
const DAY_SECONDS = 86_400;
const SUMMED = ["approved", "merged", "failed", "wait_seconds_sum", "worker_seconds", "wasted_seconds", "scout_seconds"];

export function plots(status, { periods, period_seconds: periodSeconds }) {
  const recent = periods.filter((period) => period.start > now() - DAY_SECONDS);
  const { bars, seconds } = gather(recent, periodSeconds);
  for (const bar of bars) bar.queued = lengthBefore(periods, bar.start + seconds);
  const whole = combine(recent);
  return h("div.plots", {}, queueLength(bars, seconds, status), [throughput, waits, workerTime].map((plot) => plot(bars, seconds, whole)));
}

const lengthBefore = (periods, at) => periods.findLast((period) => period.start < at && period.queued !== null)?.queued ?? 0;

function combine(periods) {
  const total = Object.fromEntries(SUMMED.map((name) => [name, sum(periods, (period) => period[name])]));
  const verdicts = total.merged + total.failed;
  const longest = Math.max(0, ...periods.map((period) => period.wait_seconds_max));
  return { ...total, verdicts, longest, mean: verdicts && total.wait_seconds_sum / verdicts };
}

// Equal stretches of time up to now. The gate leaves out periods in which nothing happened.
function gather(periods, periodSeconds) {
  const starts = periods.map((period) => period.start);
  const [first, last] = [Math.min(now(), ...starts), Math.max(now(), ...starts)];
  const seconds = periodSeconds * Math.max(1, Math.ceil((last - first) / periodSeconds / MOST_BARS));
  const end = Math.floor(last / seconds);
  const length = Math.max(LEAST_BARS, end - Math.floor(first / seconds) + 1);
  const bars = Array.from({ length }, (_, index) => {
    const start = (end - length + 1 + index) * seconds;
    return { start, ...combine(periods.filter((period) => period.start >= start && period.start < start + seconds)) };
  });
  return { bars, seconds };
}

function queueLength(bars, seconds, { queued, backlog }) {
  const series = [{ colour: "teal", name: "queued", height: (bar) => bar.queued }];
  const headline = (queued || bars.some((bar) => bar.approved)) && [count(queued), backlog ? ` now, and ${backlog.direction}` : " now"];
  return plot("length", "Queue length", headline, { bars, seconds, series, unit: 1, show: count });
}

function waits(bars, seconds, whole) {
  const series = [
    { colour: "blue.pale", name: "longest", height: (bar) => bar.longest },
    { colour: "blue", name: "mean", height: (bar) => bar.mean },
  ];
  const unit = [3600, 60].find((size) => whole.longest > 2 * size) ?? 1;
  const headline = whole.verdicts && [duration(whole.mean), ` on average, ${duration(whole.longest)} at most`];
  return plot("wait", "Wait for a verdict", headline, { bars, seconds, series, unit, show: duration });
}

function throughput(bars, seconds, whole) {
  const [per, name] = seconds < 60 ? [60, "a minute"] : [3600, "an hour"];
  const series = [
    { colour: "red", name: "failed", side: 1, height: (bar) => (bar.verdicts * per) / seconds, own: (bar) => (bar.failed * per) / seconds },
    { colour: "green", name: "merged", side: 1, height: (bar) => (bar.merged * per) / seconds },
    { colour: "grey", name: "approved", side: 0, height: (bar) => (bar.approved * per) / seconds },
  ];
  const begun = bars.find((bar) => bar.approved || bar.verdicts);
  const mean = (number) => rate((number * per) / Math.max(seconds, now() - begun.start));
  const headline = begun && [mean(whole.verdicts), ` verdicts and ${mean(whole.approved)} approvals`];
  return plot("throughput", `Changes ${name}`, headline, { bars, seconds, series, unit: 1, show: rate });
}

function workerTime(bars, seconds, whole) {
  const series = [
    { colour: "amber", name: "wasted", height: (bar) => bar.worker_seconds, own: (bar) => bar.wasted_seconds },
    { colour: "violet", name: "scouts", height: (bar) => bar.worker_seconds - bar.wasted_seconds, own: (bar) => bar.scout_seconds },
    { colour: "blue", name: "other builds", height: (bar) => bar.worker_seconds - bar.wasted_seconds - bar.scout_seconds },
  ];
  const unit = [3600, 60].find((size) => bars.some((bar) => bar.worker_seconds > 2 * size)) ?? 1;
  const headline = whole.worker_seconds && [percent(whole.wasted_seconds, whole.worker_seconds), " on cancelled, lost or hung builds"];
  return plot("waste", "Worker time", headline, { bars, seconds, series, unit, show: duration });
}

// Each of `series` is taller than the next, and is drawn behind it. `own` is its part above that.
// One with a `side` takes only that half of the bar.
function plot(name, title, headline, chart) {
  if (!headline) return card(name, title, null, empty("Nothing to plot yet."));
  const key = legend(chart.series.toReversed().map((each) => [each.colour, each.name]));
  const figure = h("p.figure", {}, headline[0], h("small", {}, headline[1]));
  return card(name, title, null, figure, draw(`${title}: ${headline.join("")}`, chart), key);
}

function draw(label, { bars, seconds, series, unit, show }) {
  const top = 2 * unit * roundUp(Math.max(...series.flatMap(({ height }) => bars.map(height))) / unit / 2);
  const [floor, width] = [HEIGHT - BOTTOM, (WIDTH - LEFT) / bars.length];
  const y = (value) => floor - ((floor - TOP) * value) / top;
  const time = (at) => clock(at, seconds < 60);
  const grid = [0, top / 2, top].map((value) => [
    svg("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 7, y: y(value) + 4, "text-anchor": "end" }, value ? show(value) : "0"),
  ]);
  const columns = bars.map((bar, index) => {
    const place = (side) => ({ x: LEFT + width * (index + (side ? 0.5 : 0.12)), width: width * (side === undefined ? 0.76 : 0.38), rx: 1.5 });
    const values = series.map((each) => `${each.name}: ${show((each.own ?? each.height)(bar))}`);
    const rectangles = series.map(({ colour, height, side }) =>
      svg("rect", { ...place(side), class: colour.replace(".", " "), y: y(height(bar)), height: Math.max(0, floor - y(height(bar))) }),
    );
    return svg("g", {}, svg("title", {}, [time(bar.start), ...values].join("\n")), rectangles);
  });
  const times = ["start", "middle", "end"].map((anchor, index) =>
    svg("text", { x: LEFT + ((WIDTH - LEFT) * index) / 2, y: HEIGHT - 4, "text-anchor": anchor }, time(bars[0].start + (bars.length * seconds * index) / 2)),
  );
  return svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": label }, grid, columns, times);
}

// The next whole number that makes a tidy label.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(1, value)));
  return [1, 1.5, 2, 3, 4, 5, 6, 8, 10].map((step) => Math.ceil(step * power)).find((each) => each >= value);
}
