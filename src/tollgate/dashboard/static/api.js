// The token, and reads of the gate's API.

const TOKEN_KEY = "tollgate.token";
const TIMEOUT_MS = 15_000;
// The Date header has whole seconds, so a smaller difference between the clocks can't be told.
const LEAST_SKEW_SECONDS = 3;

let skewSeconds = 0;

// Kept across tabs, since each link from a pull request opens a new one.
export const token = {
  get: () => localStorage.getItem(TOKEN_KEY),
  set: (text) => localStorage.setItem(TOKEN_KEY, text.replace(/[^!-~]/g, "")),
  forget: () => localStorage.removeItem(TOKEN_KEY),
};

// `status` is 0 if no answer came.
export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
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

export async function get(path, parameters = {}) {
  let response, body;
  try {
    response = await fetch(`v1/${path}${query(parameters)}`, {
      headers: { Authorization: `Bearer ${token.get()}` },
      signal: AbortSignal.timeout(TIMEOUT_MS),
      cache: "no-store",
    });
    body = await response.json();
  } catch {
    throw new ApiError(0, "This coordinator does not answer");
  }
  if (!response.ok) throw new ApiError(response.status, body.error);
  const skew = (Date.parse(response.headers.get("Date")) - Date.now()) / 1000;
  skewSeconds = Math.abs(skew) > LEAST_SKEW_SECONDS ? skew : 0;
  return body;
}
