// What is on show is all in the address, after its #, so it can be shared and the browser's Back works.
// Browsers send that part to no server. The token is never in it.

import { byId, element, exactly, whole } from "./dom.js";
import { spell } from "./query.js";

const NOTICE_MILLIS = 2000;

let pages = {};
let ownHistory = "";

/** Each of `shown` is called with the address's parameters when its page comes up. */
export function startLinks(shown) {
  pages = shown;
  addEventListener("hashchange", showLinkedPage);
  for (const button of document.querySelectorAll(".share")) button.onclick = () => copyLink(button);
  showLinkedPage();
}

export function showLinkedPage() {
  const { page, parameters } = linked();
  for (const name in pages) {
    byId(`${name}-page`).hidden = name !== page;
    byId(`to-${name}`).ariaCurrent = name === page ? "page" : null;
  }
  // A page's tab leads back to where it was left.
  byId(`to-${page}`).href = address(page, parameters);
  warnOfOtherHistory();
  pages[page](parameters);
}

export function go(page, parameters) {
  const before = location.hash;
  location.hash = address(page, parameters);
  if (location.hash === before) showLinkedPage();
}

/** Positions mean something only within a history, so links name the one that they were made in. */
export function noteHistory(history) {
  ownHistory = history?.slice(0, 8) ?? "";
  warnOfOtherHistory();
}

export const link = (parameters, ...children) => element("a", { href: address("events", parameters) }, ...children);

export const positionLink = position => link({ position }, whole(position));

/** A type or tag that leads to its events. */
export const chip = (kind, name) =>
  element("a", { href: address("events", { query: spell(kind, name) }), class: kind === "type" ? "tag blue" : "tag", title: name }, exactly(name));

function address(page, parameters) {
  const given = Object.entries({ ...parameters, history: parameters.history ?? ownHistory }).filter(([, value]) => (value ?? "") !== "");
  return given.length ? `#/${page}?${new URLSearchParams(given)}` : `#/${page}`;
}

function linked() {
  const [, page, query] = /^#\/(\w+)(?:\?(.*))?$/.exec(location.hash) ?? [];
  return { page: Object.hasOwn(pages, page) ? page : "cluster", parameters: Object.fromEntries(new URLSearchParams(query)) };
}

function warnOfOtherHistory() {
  const { history } = linked().parameters;
  byId("other-history").hidden = !history || !ownHistory || history === ownHistory;
}

/** Browsers offer the clipboard only to HTTPS and loopback pages. */
async function copyLink(button) {
  const { page, parameters } = linked();
  const url = new URL(address(page, parameters), location).href;
  try {
    await navigator.clipboard.writeText(url);
    button.textContent = "Copied";
    setTimeout(() => (button.textContent = "Copy link"), NOTICE_MILLIS);
  } catch {
    prompt("Copy this link:", url);
  }
}
