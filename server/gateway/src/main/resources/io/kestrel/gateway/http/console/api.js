// Calls to the node that served the page.

import { byId } from "./dom.js";

const TIMEOUT_MILLIS = 8000;

/** A body that is a string is sent as it is. */
export async function call(path, body) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: typeof body === "string" ? body : JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  const refused = response.status === 401 || response.status === 403;
  byId("sign-in").hidden = !refused;
  if (refused) throw Object.assign(new Error(token ? "That token does not grant read." : "Sign in to see events."), { refused });
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.message ?? response.statusText), { kind: answer.kind });
  return answer;
}

export function onSignIn(then) {
  byId("sign-in").onsubmit = submission => {
    submission.preventDefault();
    sessionStorage.setItem("token", byId("token").value.trim());
    byId("token").value = "";
    then();
  };
}

/** Runs a step again and again, never two at once, and not while the tab is hidden. */
export async function repeat(everyMillis, step) {
  for (;;) {
    const pause = new Promise(resolve => setTimeout(resolve, everyMillis));
    if (!document.hidden) await step();
    await pause;
  }
}
