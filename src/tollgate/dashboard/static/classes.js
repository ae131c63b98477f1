// What each class has in the queue, and what waits outside it.

import { h } from "./dom.js";
import { count, duration, workTime } from "./format.js";
import { card, row, table } from "./parts.js";

const HEADS = ["Class", "Queued", "Longest wait", "Held", "Longest held", "Workers", "Worker time"];

export function classes(status) {
  const time = (seconds) => (seconds ? duration(seconds) : "–");
  const rows = status.classes.map((each) =>
    row([
      h("span.name", {}, each.name),
      count(each.queued) + (each.max_queued ? ` of ${count(each.max_queued)}` : ""),
      time(each.longest_wait_seconds),
      count(each.held),
      time(each.longest_held_seconds),
      count(each.workers_busy),
      workTime(each.worker_seconds),
    ]),
  );
  return rows.length > 0 && card("classes", "Classes", "a held change is not queued until its turn comes", table(HEADS, rows));
}
