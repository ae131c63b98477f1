// Signing in with the gate's provider: off to its page, and back with a code.

import { ApiError, get, send, token } from "./api.js";

const BEGUN_KEY = "tollgate.sign-in";
// A provider gives these if the client or the person may not have `offline_access`. The second is Keycloak's.
const OFFLINE_REFUSALS = ["invalid_scope", "not_allowed"];
// All gates share one address to come back to.
const redirect = () => ({ redirect_uri: new URL("sign-in", location.origin + location.pathname.replace(/gates\/[^/]+\/$/, "")).href });

export const hasProvider = () => get("sign-in").then(({ oidc }) => oidc, () => false);

export const beginSignIn = async () => location.assign(await providersPage(location.href, true));

async function providersPage(page, offline) {
  const { url, state, verifier } = await send("POST", "sign-in", { ...redirect(), ...(!offline && { offline }) });
  sessionStorage.setItem(BEGUN_KEY, JSON.stringify({ state, verifier, page, offline }));
  return url;
}

// Resolves to the page on which it began, or to the provider's if it must begin again without offline access.
export async function finishSignIn(answer) {
  const begun = JSON.parse(sessionStorage.getItem(BEGUN_KEY));
  sessionStorage.removeItem(BEGUN_KEY);
  if (begun?.state !== answer.get("state")) throw new ApiError(400, "that sign-in was not begun in this tab: begin again");
  try {
    if (!answer.has("code")) throw new ApiError(400, `the provider did not sign you in: ${answer.get("error_description") ?? answer.get("error")}`, { provider_error: answer.get("error") });
    const session = await send("POST", "sessions", { ...redirect(), code: answer.get("code"), verifier: begun.verifier });
    token.set(session.token);
    return begun.page;
  } catch (error) {
    if (begun.offline && OFFLINE_REFUSALS.includes(error.facts?.provider_error)) return providersPage(begun.page, false);
    throw error;
  }
}
