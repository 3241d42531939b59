// The card of consumers, with the oldest parked messages of each. It appears once there is one.

import { call, repeat } from "./api.js";
import { byId, cell, element, figure, numberCell, redraw } from "./dom.js";

const PARKED_SHOWN = 3;

export function startConsumers(latestStatus) {
  const rows = element("tbody", { id: "consumers" });
  const figures = ["Position", "Lag, events", "Lag, s", "Parked"].map(name => element("th", { class: "number" }, name));
  const headings = element("tr", {}, element("th", {}, "Consumer"), ...figures, element("th", {}, "Oldest parked"));
  const card = element("section", { class: "card full", id: "consumers-card", hidden: "" },
    element("h2", {}, "Consumers"),
    element("table", {}, element("thead", {}, headings), rows));
  byId("rules-card").after(card);

  // The status has them, and unlike a listing it needs no leader.
  repeat(2000, async () => {
    const consumers = latestStatus()?.details.consumers;
    if (!consumers) return;
    redraw(rows, ...await Promise.all(consumers.map(row)));
    card.hidden = consumers.length === 0;
  });
}

async function row({ name, position, lagEvents, lagMillis, parked }) {
  const found = parked > 0 ? await call(`v1/consumers/${encodeURIComponent(name)}/parked`).catch(() => null) : null;
  const oldest = (found?.parked ?? []).slice(0, PARKED_SHOWN);
  return element("tr", {},
    cell(element("b", {}, name)),
    numberCell(position),
    numberCell(lagEvents),
    element("td", { class: "number" }, figure(lagMillis / 1000)),
    numberCell(parked),
    cell(...oldest.map(message => element("div", { class: "bad" }, `${message.position}: ${message.error}`))));
}
