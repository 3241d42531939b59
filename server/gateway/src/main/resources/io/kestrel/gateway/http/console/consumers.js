// The card of consumers, with the oldest parked messages of each. It appears once there is one.

import { call, repeat } from "./api.js";
import { byId, cell, element, figure, numberCell, redraw, visibly, whole } from "./dom.js";

const PARKED_SHOWN = 3;
/** A message that is replayed and parked again has a new error, and changes no figure. */
const LIST_AGAIN_MILLIS = 6000;

/** By consumer: its oldest parked messages, and its state when they were listed. */
const listed = new Map();

export function startConsumers(servingNode, latestFigures) {
  const rows = element("tbody", { id: "consumers" });
  const figures = ["Position", "Lag, events", "Lag, s", "Parked"].map(name => element("th", { class: "number" }, name));
  const headings = element("tr", {}, element("th", {}, "Consumer"), ...figures, element("th", {}, "Oldest parked"));
  const card = element("section", { class: "card full", id: "consumers-card", hidden: "" },
    element("h2", {}, "Consumers"),
    element("table", {}, element("thead", {}, headings), rows));
  byId("rules-card").after(card);

  // The status has them, and unlike a listing of consumers it needs no leader.
  repeat(2000, async () => {
    const consumers = latestFigures();
    if (!consumers) return;
    if (servingNode().leader && servingNode().ready) await Promise.all(consumers.map(listParked));
    redraw(rows, ...consumers.map(row));
    card.hidden = consumers.length === 0;
  });
}

/** This may lag, so that it does not fail if the leader has just gone. */
async function listParked({ name, position, parked }) {
  const state = `${position} ${parked} ${Math.floor(Date.now() / LIST_AGAIN_MILLIS)}`;
  if (!parked) return listed.delete(name);
  if (listed.get(name)?.state === state) return;
  const found = await call(`v1/consumers/${encodeURIComponent(name)}/parked?consistency=any`).catch(() => null);
  if (found) listed.set(name, { state, oldest: found.parked.slice(0, PARKED_SHOWN) });
}

function row({ name, position, lagEvents, lagMillis, parked }) {
  const oldest = listed.get(name)?.oldest ?? [];
  const rest = oldest.length && parked > oldest.length
    ? element("div", { class: "quiet" }, `and ${whole(parked - oldest.length)} more, which “kestrel consumer show ${name}” lists`)
    : "";
  return element("tr", {},
    cell(element("b", {}, name)),
    numberCell(position),
    element("td", { class: "number" }, lagEvents === undefined ? "counting" : whole(lagEvents)),
    element("td", { class: "number" }, lagMillis === undefined ? "counting" : figure(lagMillis / 1000)),
    numberCell(parked),
    cell(...oldest.map(message => element("div", { class: "bad" }, `${message.position}: `, visibly(message.error))), rest));
}
