// The event browser. Its live tail asks for the newest page twice a second. A subscription would send a busy log's
// every event, which is far more than a browser can show.

import { call, repeat } from "./api.js";
import { byId, cell, chip, element, numberCell, whole } from "./dom.js";
import { parseQuery, spell } from "./query.js";

const PAGE = 25;
const TAIL_MILLIS = 500;
const PREVIEW_CHARACTERS = 200;

/** The search on show. An answer to an earlier one is dropped. */
let current = { text: "" };

export function startEvents() {
  byId("search").onsubmit = submission => {
    submission.preventDefault();
    search();
  };
  byId("older").onclick = () => {
    setLive(false);
    show({ text: current.text, before: current.oldest });
  };
  byId("live").onclick = () => {
    setLive(!isLive());
    if (isLive()) search();
  };
  document.addEventListener("search-for", ({ detail }) => {
    byId("query").value = spell(detail.kind, detail.name);
    search();
  });
  search();
  repeat(TAIL_MILLIS, () => (isLive() && current.settled ? load(current) : null));
}

export const search = () => show({ text: byId("query").value });

const isLive = () => byId("live").ariaPressed === "true";

const setLive = live => (byId("live").ariaPressed = live);

function show(wanted) {
  current = wanted;
  load(wanted);
}

async function load(wanted) {
  try {
    const query = parseQuery(wanted.text);
    const { before, head: after } = wanted;
    const page = await call("v1/read", { query, after, before, limit: PAGE, backwards: true, consistency: "any" });
    if (wanted === current) showPage(wanted, page);
  } catch (failure) {
    if (wanted !== current) return;
    if (wanted.head === undefined) byId("events").replaceChildren();
    byId("older").disabled = true;
    say(failure.message, "bad");
  } finally {
    wanted.settled = true;
  }
}

/** A later page of the same search holds only what is new, and goes on top. */
function showPage(wanted, { events, head, truncated }) {
  const kept = wanted.head === undefined ? [] : [...byId("events").children];
  const rows = [...events.map(eventRow), ...kept];
  wanted.more ||= truncated || rows.length > PAGE;
  if (events.length || !kept.length) byId("events").replaceChildren(...rows.slice(0, PAGE));
  wanted.head = head;
  wanted.oldest = Number(byId("events").lastChild?.dataset.position);
  byId("older").disabled = !wanted.more;
  say(`${rows.length ? "Newest first" : "Nothing matches"}, as of position ${whole(head)} on this node.`, "quiet");
}

function say(text, tone) {
  byId("found").textContent = text;
  byId("found").className = tone;
}

function eventRow(event) {
  return element("tr", { "data-position": event.position },
    numberCell(event.position),
    element("td", { class: "quiet" }, event.timestamp.replace("T", " ").replace("Z", "")),
    cell(chip("type", event.type)),
    cell(...event.tags.map(tag => chip("tag", tag))),
    cell(contents(event)));
}

function contents(event) {
  const preview = event.data ?? `base64: ${event.dataBase64}`;
  const details = element("details", {}, element("summary", {}, preview.slice(0, PREVIEW_CHARACTERS) || "no data"));
  details.addEventListener("toggle", () => details.append(element("pre", {}, JSON.stringify(event, null, 2))), { once: true });
  return details;
}
