// Signs in, picks the page that the address names, and keeps it fresh.

import { actionButton, dropDialog, listenForActions } from "./actions.js";
import { ApiError, endSession, get, getStatus, query, standIn, token } from "./api.js";
import { buildPage } from "./build.js";
import { changePage } from "./change.js";
import { h, patch } from "./dom.js";
import { flakesPage } from "./flakes.js";
import { moment, sentence } from "./format.js";
import { GATE_FLAG, gatesPage } from "./gates.js";
import { historyPage } from "./lists.js";
import { overviewPage } from "./overview.js";
import { adminsWords, changeUrl, hash, linked } from "./parts.js";
import { reportPage } from "./report.js";
import { beginSignIn, finishSignIn, hasProvider } from "./signin.js";
import { triesPage, tryPage } from "./tries.js";

const POLL_MS = 1000;
// A leader that is slow to answer is asked less often: a viewer takes this share of its time at most.
const BUSY_SHARE = 0.1;
const LONGEST_POLL_MS = 10_000;
const PAGES = { "/": overviewPage, "/history": historyPage, "/tries": triesPage, "/flakes": flakesPage, "/report": reportPage, "/gates": gatesPage };
// After so long without an answer, the page no longer looks live.
const SILENT_MS = 4000;
const TYPING_MS = 200;
// Of the planned pauses, a page shows the next few. `tollgate status` lists them all.
const MOST_PLANNED = 3;
const HEALTH = { green: "green", red: "red", unknown: "grey" };

const [gate, links, banners, root, filter, signIn, signOut] = ["gate", "pages", "banners", "page", "filter", "sign-in", "sign-out"].map(
  (id) => document.getElementById(id),
);
const [about, account, me, pauseButton, provider] = ["about", "account", "me", "pause", "provider"].map((id) => document.getElementById(id));

// A page is { element, load(status, parameters) }. `load` resolves to a function that draws what it read.
// A `slow` one is read less often, and one that `filters` applies the filter itself.
// One with `read` gets the status that way, and `load` is given that whole answer too.
let page, pagePath, timer, typing;
// Whether the token in the link that led here was refused.
let outdatedLink = false;
// Only the latest refresh may draw.
let latest = 0;
// Whose token this is, once the gate has said.
let reader = {};

// #/PATH?PARAMETERS, or #PARAMETERS for the front page.
function address() {
  const [, path = "/", search] = location.hash.match(/^#?(\/[^?]*|[^?=]+$)?(.*)$/s);
  return { path: path.replace(/(?<=.)\/$/, ""), parameters: new URLSearchParams(search) };
}

function pageAt(path) {
  const [, kind, id] = path.match(/^\/(changes|builds|tries)\/(\d{1,15})$/) ?? [];
  return kind ? { changes: changePage, builds: buildPage, tries: tryPage }[kind](id) : (PAGES[path] ?? missingPage)();
}

function missingPage() {
  const element = h("p.card.empty", {}, "There is no page at this address. ", h("a", { href: "#/" }, "Go to the queue."));
  return { element, load: async () => () => (document.title = "No such page · Tollgate") };
}

function navigate() {
  const { path, parameters } = address();
  outdatedLink = false;
  if (path === "/signed-in") return comeBack(parameters);
  if (parameters.has("token")) {
    token.offer(parameters.get("token"));
    parameters.delete("token");
    history.replaceState(null, "", `#${path}${query(Object.fromEntries(parameters))}`);
  }
  if (document.activeElement !== filter) filter.value = parameters.get("q") ?? parameters.get("author") ?? "";
  for (const link of links.children) link.ariaCurrent = link.hash === `#${path}` ? "page" : null;
  if (path !== pagePath) {
    [page, pagePath] = [pageAt(path), path];
    root.replaceChildren(page.element);
    scrollTo(0, 0);
  }
  refresh();
}

async function comeBack(answer) {
  history.replaceState(null, "", "#/");
  try {
    location.replace(await finishSignIn(answer));
    navigate();
  } catch (error) {
    showRefusal(error);
  }
}

const showRefusal = (error) => showSignIn(`${sentence(understood(error).message)}.`);

// Nothing waits for this. Another tab may have changed the token.
async function identifyReader() {
  const shown = token.get();
  if (reader.token === shown) return;
  const asked = (reader = { token: shown });
  await get("me").then((answer) => Object.assign(asked, answer), () => (asked.token = null));
  me.textContent = reader.name ?? "";
  pauseButton.hidden = reader.right !== "admin";
}

async function refresh() {
  clearTimeout(timer);
  const [mine, began] = [++latest, performance.now()];
  signIn.hidden = Boolean(token.get());
  filter.hidden = links.hidden = about.hidden = account.hidden = root.hidden = gate.hidden = !token.get();
  if (!token.get()) return hasProvider().then((has) => (provider.hidden = !has));
  identifyReader();
  let status, draw, trouble;
  const slow = setTimeout(() => mine === latest && showSilence(), SILENT_MS);
  try {
    const { read = getStatus, load } = page;
    const summary = await read();
    status = summary.status;
    if (status.leader && status.queued !== null) draw = await load(status, address().parameters, summary);
  } catch (error) {
    trouble = understood(error);
  }
  clearTimeout(slow);
  if (mine !== latest) return;
  if (trouble?.status === 401 || trouble?.status === 403) {
    const isSession = token.get()?.split(".").length === 3;
    outdatedLink = token.forget();
    if (outdatedLink) return refresh();
    return isSession ? showRefusal(trouble) : showSignIn("The gate does not take that token.");
  }
  const busy = draw ? (performance.now() - began) / BUSY_SHARE : 0;
  const wait = draw && page.slow ? Math.max(LONGEST_POLL_MS, busy) : Math.min(LONGEST_POLL_MS, Math.max(POLL_MS, busy));
  if (!document.hidden) timer = setTimeout(refresh, wait);
  draw?.();
  root.classList.toggle("stale", !draw);
  if (status) patch(gate, describeGate(status));
  if (status) gate.dataset.name = status.gate ?? "";
  if (status) links.lastElementChild.hidden = !status.gate;
  if (status) patch(about, `Policy: ${status.policy} · Leader: ${status.leader ?? "none"}${status.jobs_file ? ` · Jobs from ${status.jobs_file.path}` : ""}`);
  patch(banners, trouble && describeTrouble(trouble), describeConnection(), status && describeWarnings(status));
}

// A fault in these scripts, as after an upgrade of the gate, goes to the console and does not end the polling.
function understood(error) {
  if (error instanceof ApiError) return error;
  reportError(error);
  return new ApiError(0, "This page can't show the gate's answer. Reloading it may help");
}

function showSilence() {
  root.classList.add("stale");
  if (!banners.querySelector(".silent")) banners.prepend(banner("amber.silent", "The gate is slow to answer.", "What you see may be out of date."));
}

function showSignIn(why) {
  dropDialog();
  patch(banners, why && banner("red", why));
  pagePath = null;
  document.title = "Tollgate";
  navigate();
}

function banner(colour, headline, ...details) {
  return h(`p.banner.${colour}`, {}, h("strong", {}, headline), " ", details);
}

function describeGate(status) {
  const health = `${status.branch} is ${status.main_health === "unknown" ? "not tested yet" : status.main_health}`;
  const name = status.gate ?? status.branch;
  return h("span.chip", { title: health }, h(`i.${HEALTH[status.main_health]}`), name, hash(status.main));
}

function describeTrouble(error) {
  return banner("red", `${sentence(error.message)}.`, !error.lasting && "What you see may be out of date. Trying again.");
}

function describeConnection() {
  const other = standIn();
  return [
    outdatedLink && banner("blue", "The token in that link is out of date.", "You are still signed in with the one you had."),
    other && banner("blue", `This page now reads from ${other.name},`, "since its own coordinator stopped answering. ", h("a.elsewhere", { href: other.url + location.hash }, "Open it there.")),
  ];
}

function aboutPause({ id, by, since, until, reason, in_force: inForce = true }) {
  const facts = [`pause ${id}`, by && `by ${by}`, since && `${inForce ? "since" : "from"} ${moment(since)}`, until && `until ${moment(until)}`];
  return [h("span.dim", {}, ` (${facts.filter(Boolean).join(", ")})`), reader.right === "admin" && actionButton("resume", id, reason, inForce ? "Resume" : "Call off")];
}

function describePauses(status, failure) {
  const { true: pauses = [], false: planned = [] } = Object.groupBy(status.pauses ?? [], (pause) => pause.in_force !== false);
  const inForce =
    pauses.length > 1
      ? pauses.map((pause) => banner("amber", "Merging is paused:", pause.kind === "admin" ? pause.reason : linked(pause.reason), aboutPause(pause)))
      : status.paused && banner("amber", "Merging is paused:", linked(status.paused.replace(failure ?? "", ""), adminsWords(status)), pauses.map(aboutPause));
  return [inForce, planned.slice(0, MOST_PLANNED).map((pause) => banner("blue", "A pause is planned:", pause.reason, aboutPause(pause)))];
}

function describeWarnings(status) {
  const failure = status.main_failure?.summary;
  const fix = status.likely_fix && [
    h("a", { href: changeUrl(status.likely_fix) }, `Change ${status.likely_fix}`),
    " passes on it and is the likely fix. An admin can run ",
    h("code", {}, `tollgate promote ${status.likely_fix}${GATE_FLAG}`),
  ];
  return [
    describePauses(status, failure),
    status.stalled && !status.paused && banner("amber", "The queue is stalled:", linked(status.stalled)),
    status.main_health === "red" && banner("red", `${status.branch} itself is failing, so nobody is blamed.`, failure && [linked(failure), ". "], fix),
    status.notices.map((notice) => banner("blue", "Notice:", notice)),
  ];
}

// The other coordinator is another origin, which lacks the token. A link that is only copied must not hold it.
function signInElsewhere({ target }) {
  if (!target.matches(".elsewhere")) return;
  const { path, parameters } = address();
  target.hash = path + query({ ...Object.fromEntries(parameters), token: token.get() });
}

for (const kind of ["click", "auxclick"]) banners.addEventListener(kind, (event) => event.button < 2 && signInElsewhere(event));
signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  token.set(signIn.elements.token.value);
  signIn.reset();
  refresh();
});
// The provider sends people back to the address at which they began, so that must be one that answers.
provider.addEventListener("click", () => (standIn() ? location.assign(standIn().url + location.hash) : beginSignIn().catch(showRefusal)));
listenForActions(refresh);
signOut.addEventListener("click", () => {
  const unconfirmed = () => token.get() || showSignIn("You are signed out here, but the gate did not confirm it. Sign out at any other address that you have used.");
  do endSession().catch(unconfirmed);
  while (token.forget());
  showSignIn();
});
filter.addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(() => {
    const target = `#${page.filters ? pagePath : "/"}${query({ q: filter.value.trim() })}`;
    // One entry in the history for a search, not one for each letter.
    if (address().parameters.has("q")) location.replace(target);
    else location.assign(target);
  }, TYPING_MS);
});
document.addEventListener("visibilitychange", () => document.hidden || refresh());
// Another tab has signed out.
addEventListener("storage", () => token.get() || showSignIn());
addEventListener("hashchange", navigate);
navigate();
