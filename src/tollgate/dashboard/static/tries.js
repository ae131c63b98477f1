// The latest tries, and one try with its log.

import { actionButton } from "./actions.js";
import { get } from "./api.js";
import { buildPanel } from "./build.js";
import { h, patch } from "./dom.js";
import { ago, moment, plural, sentence } from "./format.js";
import { card, empty, facts, hash, pill, row, several, table, titleOf } from "./parts.js";

const MOST_TRIES = 100;
const MOST_CONFLICTS = 20;
const ABOUT = "A try builds a commit on today's main, on spare workers. It lands nothing, and fails nothing.";

const tryUrl = (id) => `#/tries/${id}`;
const isLive = (each) => each.state === "waiting" || each.state === "running";
const mayAsk = (me) => me.right === "approver" || me.right === "admin";

export function triesPage() {
  const element = h("div.stack");
  let me;

  async function load() {
    const { tries, total, off } = await get("tries", { limit: MOST_TRIES });
    me ??= await get("me");
    const aside = [plural(total, "try").replace("trys", "tries"), " ", !off && mayAsk(me) && actionButton("try", 0, "", "Try a commit…")];
    const listing = tries.length ? table(["Try", "State", "Commit", "By", "Asked"], tries.map(tryRow)) : empty("There are no tries.");
    return () => {
      document.title = "Tries · Tollgate";
      patch(element, card("tries", "Tries", aside, h("p.dim.about", {}, off ? `${sentence(off)}.` : ABOUT), listing));
    };
  }

  return { element, load };
}

function tryRow(each) {
  const title = h("a.title", { href: tryUrl(each.id), title: each.title }, h("span.id", {}, each.id), h("bdi", {}, titleOf(each)));
  return row([title, h("span", { title: each.summary }, pill(each.state)), hash(each.commit), h("bdi", {}, each.by), ago(each.asked_at)]);
}

export function tryPage(id) {
  const [summary, panel] = [h("section.card.summary.stack"), buildPanel((_, shard) => `${tryUrl(id)}?shard=${shard}`)];
  let me;

  async function load(status, parameters) {
    const shown = await get(`tries/${id}`);
    me ??= await get("me");
    const mayCancel = isLive(shown) && (me.right === "admin" || (mayAsk(me) && me.name === shown.by));
    return () => {
      document.title = `Try ${shown.id} · Tollgate`;
      patch(
        summary,
        h("h1", {}, `Try ${shown.id}: `, h("bdi", {}, titleOf(shown)), " ", pill(shown.state)),
        h("p.where", {}, shown.summary),
        facts({
          Commit: hash(shown.commit),
          By: h("bdi", {}, shown.by),
          "Pull request": shown.pull && `#${shown.pull}`,
          Asked: moment(shown.asked_at),
          Conflicts: several(shown.conflicts, MOST_CONFLICTS, (path) => h("code", {}, path)),
        }),
        mayCancel && h("div.actions", {}, actionButton("cancelTry", shown.id, shown.title, "Cancel the try")),
      );
      panel.show(shown.build, parameters.get("shard"));
    };
  }

  return { element: h("div.stack", {}, summary, panel.element), load };
}
