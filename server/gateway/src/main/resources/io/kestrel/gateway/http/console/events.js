// The event browser. Its live tail asks for the newest page twice a second. A subscription would send a busy log's
// every event, which is far more than a browser can show.

import { call, repeat } from "./api.js";
import { byId, isSelected, redraw, whole } from "./dom.js";
import { rulesCovering, tagHistory } from "./history.js";
import { go } from "./links.js";
import { asOneName, loneTag, parseQuery } from "./query.js";
import { LAST_POSITION, SEEK_HINTS, parsePosition, seek } from "./seek.js";
import { eventTable } from "./table.js";

const PAGE = 25;
const FROM_SOUGHT_ONWARDS = 7;
const TAIL_MILLIS = 500;

/** What the address asks for, and then its `page`. An answer to an earlier one is dropped. */
let current = { parameters: {} };

export function startEvents() {
  const turnTo = place => go("events", { query: current.parameters.query, ...place });
  byId("search").onsubmit = async submission => {
    submission.preventDefault();
    const typed = byId("query").value;
    const name = asOneName(typed);
    go("events", { query: name && (await matchesAny(name)) && !(await matchesAny(typed)) ? name : typed });
  };
  byId("seek").onsubmit = submission => {
    submission.preventDefault();
    const by = byId("seek-by").value;
    // A position or key names events of its own, which the query might hide.
    go("events", { query: by === "time" ? byId("query").value : "", [by]: byId("seek-to").value });
  };
  byId("seek-by").onchange = showSeekHint;
  byId("older").onclick = () => turnTo({ before: current.page.events.at(-1).position });
  byId("newer").onclick = () => turnTo({ after: current.page.events[0].position });
  byId("live").onclick = () => {
    setLive(!isLive());
    if (isLive()) turnTo({});
  };
  repeat(TAIL_MILLIS, () => (isLive() && current.settled && !byId("events-page").hidden ? load(current) : null));
}

export function showEvents(parameters) {
  const by = Object.keys(SEEK_HINTS).find(name => parameters[name]);
  byId("query").value = parameters.query ?? "";
  byId("seek-by").value = by ?? byId("seek-by").value;
  byId("seek-to").value = by ? parameters[by] : "";
  showSeekHint();
  if (by || parameters.before || parameters.after) setLive(false);
  byId("older").disabled = byId("newer").disabled = true;
  say("Reading…", "quiet");
  current = { parameters, opened: new Set() };
  load(current);
}

async function matchesAny(typed) {
  try {
    return (await call("v1/read", { query: parseQuery(typed), limit: 1, backwards: true, consistency: "any" })).events.length > 0;
  } catch {
    // The search itself says what is wrong.
    return false;
  }
}

const showSeekHint = () => (byId("seek-to").placeholder = SEEK_HINTS[byId("seek-by").value]);

const isLive = () => byId("live").ariaPressed === "true";

const setLive = live => (byId("live").ariaPressed = live);

async function load(wanted) {
  try {
    const query = parseQuery(wanted.parameters.query ?? "");
    const page = await (wanted.page ? followedPage(query, wanted.page) : firstPage(query, wanted.parameters));
    const tag = loneTag(query);
    const covering = tag ? await rulesCovering(tag) : null;
    const rules = JSON.stringify(covering?.rules, (_, value) => (typeof value === "bigint" ? String(value) : value));
    const changed = page.events !== wanted.page?.events || rules !== wanted.rules;
    const history = changed && tag ? await tagHistory(tag, covering, page) : null;
    if (wanted !== current) return;
    if (changed && wanted.page && ["events", "tag-card"].map(byId).some(isSelected)) return say("The tail waits while text is selected.", "warn");
    Object.assign(wanted, { page, rules });
    if (changed) draw(wanted, history);
    byId("older").disabled = !page.hasOlder || !page.events.length;
    byId("newer").disabled = !page.hasNewer || !page.events.length;
    const reach = `${page.events.length ? "Newest first" : "Nothing matches"}, as of position ${whole(page.head)} on this node.`;
    say(page.found ? `${page.found.remark} ${reach}` : reach, page.found ? "" : "quiet");
  } catch (failure) {
    if (wanted !== current) return;
    if (!wanted.page) {
      byId("events").replaceChildren();
      byId("tag-card").hidden = true;
    }
    say(failure.message, "bad");
  } finally {
    wanted.settled = true;
  }
}

/** A page is read outwards from one place: forwards from there, and backwards from just before. */
async function firstPage(query, parameters) {
  const found = await seek(parameters, query);
  const [from, forwards] =
    found ? [found.around, FROM_SOUGHT_ONWARDS]
    : parameters.after ? [(await parsePosition(parameters.after)) + 1, PAGE]
    : parameters.before ? [Math.max(1, await parsePosition(parameters.before)), 0]
    : [LAST_POSITION, 0];
  const queries = [{ query, after: from - 1, limit: forwards }, { query, before: from, limit: PAGE - forwards, backwards: true }];
  const { results: [newer, older], head } = await call("v1/read", { queries, consistency: "any", atLeast: found?.atLeast });
  return { events: [...newer.events.reverse(), ...older.events], hasNewer: newer.truncated, hasOlder: older.truncated, head, found };
}

/** Only what is new is read, and goes on top. */
async function followedPage(query, page) {
  const { events, head, truncated } = await call("v1/read", { query, after: page.head, limit: PAGE, backwards: true, consistency: "any" });
  if (!events.length) return { ...page, head };
  const all = [...events, ...page.events];
  return { events: all.slice(0, PAGE), hasOlder: page.hasOlder || truncated || all.length > PAGE, head };
}

function draw({ page: { events, found }, opened }, history) {
  if (found?.first) opened.add(found.first);
  const isMarked = ({ position }) => position >= found?.first && position <= found?.last;
  byId("tag-card").hidden = !history;
  byId("tag-card").replaceChildren(...(history?.figures ?? []));
  byId("events").replaceChildren(events.length ? eventTable(events, { isMarked, opened, columns: history?.columns }) : "");
  byId("events").querySelector(".marked")?.scrollIntoView({ block: "nearest" });
}

function say(text, tone) {
  byId("found").className = tone;
  redraw(byId("found"), text);
}
