// The token, and requests to the gate's API at whichever coordinator answers.

const TOKEN_KEY = "tollgate.token";
const TIMEOUT_MS = 15_000;
// Some answers wait for a push, which may wait for its turn.
const SEND_TIMEOUT_MS = 90_000;
// When a coordinator has been silent this long, the others are asked too.
const SILENCE_MS = 2000;
// The Date header has whole seconds, so a smaller difference between the clocks can't be told.
const LEAST_SKEW_SECONDS = 3;
const RELIEF_RETRY_MS = 60_000;
const UNDATED = 428;

let skewSeconds = 0;
// A token from a link. It replaces the one that all tabs share only once the gate has taken it.
let offered = null;
// An empty address is wherever this page came from, which may be a load balancer.
const HOME = { name: null, url: "" };
let [source, coordinators] = [HOME, []];
// Other coordinators take requests only from a page at a coordinator's configured address.
let homeIsListed = false;
let [askingHome, homeIsBack] = [false, false];
// The standby that serves overviews in place of a crowded leader, and when one may next be tried.
let [relief, reliefFrom, isCrowded] = [null, 0, false];

// Kept across tabs, since each link from a pull request opens a new one.
export const token = {
  get: () => offered ?? localStorage.getItem(TOKEN_KEY),
  set: (text) => localStorage.setItem(TOKEN_KEY, printable(text)),
  offer: (text) => (token.get() ? (offered = printable(text) || null) : token.set(text)),
  // Returns whether there is another to fall back on.
  forget() {
    if (offered) offered = null;
    else localStorage.removeItem(TOKEN_KEY);
    return Boolean(token.get());
  },
};

const printable = (text) => text.replace(/[^!-~]/g, "");

// `status` is 0 if no answer came.
export class ApiError extends Error {
  constructor(status, message, facts = {}) {
    super(message);
    this.status = status;
    this.facts = facts;
  }

  get lasting() {
    return this.status >= 400 && this.status < 500;
  }
}

// By the gate's clock, in Unix seconds.
export function now() {
  return Date.now() / 1000 + skewSeconds;
}

export function query(parameters) {
  const text = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)).toString();
  return text && `?${text}`;
}

// The coordinator that answers in place of this page's own, if one does.
export const standIn = () => (source === HOME ? null : source);

export const get = (path, parameters = {}) => request(source, path, parameters);

export async function send(method, path, body) {
  if (standIn() && !homeIsListed) throw new ApiError(403, `Nothing was done: from this address, the page may only read from ${source.name}. Open it there`);
  // The gate acts only on a request that names its last order, so a copy that a proxy holds back undoes no later one.
  // A proxy may also send one twice, so a 428 can follow a copy that was carried out. The first date shows that.
  for (let seen = 0, firstSeen = 0; ; ) {
    try {
      const headers = { "Tollgate-Seen": seen, ...(firstSeen && { "Tollgate-First-Seen": firstSeen }) };
      return await request(source, path, {}, SEND_TIMEOUT_MS, { method, body: JSON.stringify(body), headers });
    } catch (error) {
      if (error.status !== UNDATED || (error.facts.index ?? seen) === seen) throw error;
      [firstSeen, seen] = [firstSeen || seen, error.facts.index];
    }
  }
}

// It takes the token before it first waits. A pasted one is no session, and is only forgotten.
export async function endSession() {
  if (token.get()?.split(".").length !== 3) return;
  await send("DELETE", "sessions").catch((error) => [401, 404].includes(error.status) || Promise.reject(error));
}

// Nothing waits for this, since a frozen coordinator would hold up every refresh.
async function askHome() {
  askingHome = true;
  const status = await request(HOME, "status", {}).catch(() => null);
  [askingHome, homeIsBack] = [false, Boolean(status?.leader)];
}

export const getStatus = () => readSummary(async (from) => ({ status: await request(from, "status", {}) }));

export async function getOverview() {
  const read = (from, timeoutMs) => request(from, "overview", {}, timeoutMs);
  if (relief) {
    const overview = await read(relief, SILENCE_MS).catch(() => null);
    if (overview?.status.leader && overview.status.leader !== relief?.name) return overview;
    // Behind a load balancer, the browser may reach no standby.
    [relief, reliefFrom] = [null, overview ? 0 : performance.now() + RELIEF_RETRY_MS];
  }
  const overview = await readSummary(read);
  const standbys = coordinators.filter(({ name }) => name !== overview.status.leader);
  if (isCrowded && performance.now() >= reliefFrom) relief = standbys[Math.floor(Math.random() * standbys.length)];
  return overview;
}

// Moves to another coordinator if the present one is gone, is silent, or is cut off from the leader.
// It returns to the page's own once that answers again.
async function readSummary(read) {
  if (homeIsBack) [source, homeIsBack] = [HOME, false];
  else if (standIn() && !askingHome) askHome();
  const ask = async (from) => ({ from, answer: await read(from) });
  const first = ask(source);
  let found = await Promise.race([first.catch((error) => error), new Promise((done) => setTimeout(done, SILENCE_MS))]);
  if (found?.lasting) throw found;
  if (!found?.answer?.status.leader) {
    const all = [first, ...[HOME, ...coordinators].filter(({ url }) => url !== source.url).map(ask)];
    const led = all.map((each) => each.then((reply) => (reply.answer.status.leader ? reply : Promise.reject(reply))));
    found = await Promise.any(led).catch(() => Promise.any(all)).catch(() => first);
  }
  const listed = Object.entries(found.answer.status.api).map(([name, url]) => ({ name, url: `${url}/` }));
  homeIsListed = listed.some(({ url }) => new URL(url).origin === location.origin);
  [source, coordinators] = [found.from, listed.filter(({ url }) => url !== `${location.origin}/`)];
  return found.answer;
}

async function request({ url }, path, parameters, timeoutMs = TIMEOUT_MS, sending = {}) {
  const shown = token.get();
  let response;
  try {
    response = await fetch(`${url}v1/${path}${query(parameters)}`, {
      ...sending,
      headers: { ...sending.headers, Authorization: `Bearer ${shown}`, ...(url === HOME.url && { "Tollgate-Own-Page": "1" }) },
      signal: AbortSignal.timeout(timeoutMs),
      cache: "no-store",
    });
  } catch {
    throw new ApiError(0, coordinators.length ? "No coordinator answers" : "This coordinator does not answer");
  }
  const body = await response.json().catch(() => null);
  if (!body) throw new ApiError(0, `The answer, with status ${response.status}, was not the gate's or was cut short`);
  if (!response.ok) throw new ApiError(response.status, body.error ?? `The gate answered with status ${response.status}`, body);
  if (offered && shown === offered) {
    token.set(shown);
    offered = null;
  }
  const skew = (Date.parse(response.headers.get("Date")) - Date.now()) / 1000;
  skewSeconds = Math.abs(skew) > LEAST_SKEW_SECONDS ? skew : 0;
  isCrowded = response.headers.has("Tollgate-Crowded");
  return body;
}
