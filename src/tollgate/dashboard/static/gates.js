// Every gate that shares this one's workers.

import { get } from "./api.js";
import { h, patch } from "./dom.js";
import { count, plural } from "./format.js";
import { card, row, table } from "./parts.js";

const [, ROOT, OWN] = location.pathname.match(/^(.*?)(?:gates\/([^/]+)\/)?$/);
// For a command that is shown.
export const GATE_FLAG = OWN ? ` --gate ${OWN}` : "";

export function gatesPage() {
  const element = h("div.stack");

  async function load() {
    const { gates } = await get("gates");
    return () => {
      document.title = "Gates · Tollgate";
      patch(element, card("gates", "Gates", plural(gates.length, "gate"), table(["Gate", "Branch", "Queued", "Workers", "Share", "Merging"], gates.map(gateRow))));
    };
  }

  return { element, load, slow: true };
}

function gateRow({ name, branch, repository, queued, workers, share, paused, stalled }) {
  return row([
    h("a", { href: `${ROOT}${name === "default" ? "" : `gates/${name}/`}#/` }, name),
    [branch, h("span.dim", { title: repository }, ` of ${repository.split("/").at(-1)}`)],
    queued === null ? "" : count(queued),
    count(workers.busy),
    String(share),
    paused ? `Paused: ${paused}` : stalled ? `Stalled: ${stalled}` : "Yes",
  ]);
}
