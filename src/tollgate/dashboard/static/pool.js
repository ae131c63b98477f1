// The worker machines, each shaded by how busy it is.

import { h } from "./dom.js";
import { percent, plural, sentence } from "./format.js";
import { card, empty } from "./parts.js";

const MOST_MACHINES = 1000;
const MOST_EXPLAINED = 8;

export function pool({ machines, message }) {
  if (!machines) return card("pool", "Pool", null, empty(`${sentence(message)}.`));
  if (!machines.length) return card("pool", "Pool", null, empty("No worker is connected."));
  const resting = machines.filter((machine) => machine.quarantined || machine.drained || !machine.cell);
  const explained = machines
    .filter(trouble)
    .slice(0, MOST_EXPLAINED)
    .map((machine) => h("li", {}, h("b", {}, machine.name), h("span.why", { title: trouble(machine) }, trouble(machine))));
  return card(
    "pool",
    "Pool",
    plural(machines.length, "machine") + (resting.length ? `, ${resting.length} out of service` : ""),
    h("div.machines", {}, machines.slice(0, MOST_MACHINES).map(square)),
    explained.length > 0 && h("ul.list", {}, explained),
  );
}

function trouble(machine) {
  if (machine.quarantined) return `quarantined: ${machine.quarantined}`;
  if (machine.drained) return machine.busy ? "draining" : "drained";
  if (!machine.cell) return "not connected";
  return machine.slow ? `avoided: ${machine.slow}` : "";
}

function square(machine) {
  const title = `${machine.name}: ${machine.busy} of ${plural(machine.workers, "worker")} busy\n${trouble(machine)}`;
  const colour = machine.quarantined ? "red" : "amber";
  const style = `--busy: ${percent(machine.busy, machine.workers)}`;
  return h(trouble(machine) ? `i.${colour}` : "i.serving", { title: title.trim(), style });
}
