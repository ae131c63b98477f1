// The results of a change's jobs that do not vote.

import { h } from "./dom.js";
import { card, pill, row, table } from "./parts.js";

const ABOUT = "These jobs run on spare workers, perhaps after the verdict, and decide nothing.";

export function adviceCard({ advice = [] }) {
  const rows = advice.map((each) =>
    row([each.job, pill(each.state), each.build && h("a", { href: `#/builds/${each.build}?shard=${each.shard}` }, each.build), each.tests.join(", ") || each.note]),
  );
  return rows.length > 0 && card("advice", "Jobs that do not vote", null, h("p.dim.about", {}, ABOUT), table(["Job", "State", "Build", "Note"], rows));
}
