// Signs in, picks the page that the address names, and keeps it fresh.

import { ApiError, get, query, token } from "./api.js";
import { buildPage } from "./build.js";
import { changePage } from "./change.js";
import { h, patch } from "./dom.js";
import { sentence } from "./format.js";
import { overviewPage } from "./overview.js";
import { changeUrl, hash } from "./parts.js";

const POLL_MS = 1000;
// A leader that is slow to answer is asked less often: a viewer takes this share of its time at most.
const BUSY_SHARE = 0.1;
const LONGEST_POLL_MS = 10_000;
const TYPING_MS = 200;
const HEALTH = { green: "green", red: "red", unknown: "grey" };

const [gate, banners, root, author, signIn, signOut] = ["gate", "banners", "page", "author", "sign-in", "sign-out"].map(
  (id) => document.getElementById(id),
);

// A page is { element, load(status, parameters) }. `load` resolves to a function that draws what it read.
let page, pagePath, timer, typing;
// Only the latest refresh may draw.
let turn = 0;

// #/PATH?PARAMETERS, or #PARAMETERS for the front page.
function address() {
  const [, path = "/", search] = location.hash.match(/^#?(\/[^?]*)?(.*)$/s);
  return { path, parameters: new URLSearchParams(search) };
}

function pageAt(path) {
  const [, kind, id] = path.match(/^\/(changes|builds)\/(\d+)$/) ?? [];
  return kind ? { changes: changePage, builds: buildPage }[kind](id) : overviewPage();
}

function navigate() {
  const { path, parameters } = address();
  if (parameters.has("token")) {
    token.set(parameters.get("token"));
    parameters.delete("token");
    history.replaceState(null, "", `#${path}${query(Object.fromEntries(parameters))}`);
  }
  if (document.activeElement !== author) author.value = parameters.get("author") ?? "";
  if (path !== pagePath) {
    [page, pagePath] = [pageAt(path), path];
    root.replaceChildren(page.element);
    scrollTo(0, 0);
  }
  refresh();
}

async function refresh() {
  clearTimeout(timer);
  const [mine, began] = [++turn, performance.now()];
  signIn.hidden = Boolean(token.get());
  author.hidden = signOut.hidden = root.hidden = gate.hidden = !token.get();
  if (!token.get()) return;
  let status, draw, trouble;
  try {
    status = await get("status");
    if (status.leader) draw = await page.load(status, address().parameters);
  } catch (error) {
    if (!(error instanceof ApiError)) throw error;
    trouble = error;
  }
  if (mine !== turn) return;
  if (trouble?.status === 401 || trouble?.status === 403) return leave("The gate does not take that token.");
  const wait = Math.min(LONGEST_POLL_MS, Math.max(POLL_MS, (performance.now() - began) / BUSY_SHARE));
  if (!document.hidden) timer = setTimeout(refresh, wait);
  draw?.();
  root.classList.toggle("stale", !draw);
  if (status) patch(gate, describeGate(status));
  patch(banners, trouble && describeTrouble(trouble), status && describeWarnings(status));
}

function leave(why) {
  token.forget();
  patch(banners, why && banner("red", why));
  pagePath = null;
  navigate();
}

function banner(colour, headline, ...details) {
  return h(`p.banner.${colour}`, {}, h("strong", {}, headline), " ", details);
}

function describeGate(status) {
  const health = `${status.branch} is ${status.main_health === "unknown" ? "not tested yet" : status.main_health}`;
  return [
    h("span.chip", { title: health }, h(`i.${HEALTH[status.main_health]}`), status.branch, hash(status.main)),
    h("span.chip", {}, h("span.dim", {}, "policy"), status.policy),
    h("span.chip", {}, h("span.dim", {}, "leader"), status.leader ?? "none"),
  ];
}

function describeTrouble(error) {
  const lasting = error.status >= 400 && error.status < 500;
  return banner("red", `${sentence(error.message)}.`, !lasting && "What you see may be out of date. Trying again.");
}

function describeWarnings(status) {
  const fix = status.likely_fix && [
    h("a", { href: changeUrl(status.likely_fix) }, `Change ${status.likely_fix}`),
    " passes on it and is the likely fix. An admin can run ",
    h("code", {}, `tollgate promote ${status.likely_fix}`),
  ];
  return [
    status.paused && banner("amber", "Merging is paused:", status.paused),
    status.main_health === "red" && banner("red", `${status.branch} itself is failing, so nobody is blamed.`, fix),
    status.notices.map((notice) => banner("blue", "Notice:", notice)),
  ];
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  token.set(signIn.elements.token.value);
  signIn.reset();
  refresh();
});
signOut.addEventListener("click", () => leave());
author.addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(() => {
    const target = `#/${query({ author: author.value.trim() })}`;
    // One entry in the history for a search, not one for each letter.
    if (address().parameters.has("author")) location.replace(target);
    else location.assign(target);
  }, TYPING_MS);
});
document.addEventListener("visibilitychange", () => document.hidden || refresh());
addEventListener("hashchange", navigate);
navigate();
