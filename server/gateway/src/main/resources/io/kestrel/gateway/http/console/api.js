// Calls to the node that served the page.

import { byId, redraw } from "./dom.js";

const TIMEOUT_MILLIS = 8000;

/** Why each path has turned the present token away. The sign-in form shows while there is any. */
const refusals = new Map();

/** The history that the page's positions belong to: that of its first answer. */
let pinned = null;

/** A body that is a string is sent as it is. If an optional call is refused, the page does not ask for another token. */
export async function call(path, body, { optional = false } = {}) {
  // The page reads by position. A pasted append goes as its application would send it, with cursors.
  const pins = path === "v1/read";
  if (pins && !pinned) await call("v1/status", undefined, { optional: true }).catch(() => null);
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: typeof body === "string" ? body : JSON.stringify(body),
    // No token has other characters, and with those fetch would fail as if the node were down.
    headers: {
      ...(token ? { Authorization: `Bearer ${token.replace(/[^ -~]/g, "?")}` } : {}),
      ...(pins && pinned ? { "Kestrel-History": pinned } : {}),
    },
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  const answer = await response.json().catch(() => {
    throw new Error(`Something other than the node has answered, with status ${response.status}.`);
  });
  pinned ??= response.headers.get("Kestrel-History");
  // The cluster has gone on in another history, where the positions on show may be other events.
  if (answer.kind === "other_history" && answer.field === "history") location.reload();
  const refusal =
    response.status === 403 && answer.field === "authorization" ? `That token is not enough: ${answer.message}`
    : response.status !== 401 ? null
    : token ? "That token does not grant read: this node does not know it."
    : "Sign in to see events.";
  if (!optional && token === sessionStorage.getItem("token")) noteRefusal(path.split("?")[0], refusal);
  if (refusal) throw Object.assign(new Error(refusal), { refused: true });
  if (!response.ok) throw Object.assign(new Error(answer.message ?? response.statusText), { kind: answer.kind });
  return answer;
}

function noteRefusal(path, refusal) {
  if (refusal) refusals.set(path, refusal);
  else refusals.delete(path);
  byId("sign-in").hidden = !refusals.size;
  redraw(byId("token-problem"), (sessionStorage.getItem("token") && [...refusals.values()][0]) ?? "");
}

export function onSignIn(then) {
  byId("sign-in").onsubmit = submission => {
    submission.preventDefault();
    sessionStorage.setItem("token", byId("token").value.trim());
    byId("token").value = "";
    refusals.clear();
    redraw(byId("token-problem"));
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
