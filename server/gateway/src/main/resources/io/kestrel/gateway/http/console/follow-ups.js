// The card of follow-ups. It appears once the log has had one.

import { byId, cell, element, figure, numberCell, redraw } from "./dom.js";
import { positionLink } from "./links.js";

const COUNTS = ["Pending", "Committed", "Dropped", "Declined"];

const row = element("tr", { id: "follow-ups" });
const remark = element("p", { class: "quiet" });
const numberHeading = name => element("th", { class: "number" }, name);
const table = (headings, body) => element("table", {}, element("thead", {}, element("tr", {}, ...headings)), body);
const nextRows = element("tbody", { id: "next-follow-ups" });
const nextTable = table([element("th", {}, "Due next, UTC"), numberHeading("Follow-ups"), numberHeading("From position")], nextRows);
const card = element("section", { class: "card full", id: "follow-ups-card" },
  element("h2", {}, "Follow-ups"),
  table(COUNTS.map(numberHeading), element("tbody", {}, row)),
  nextTable,
  remark);

export function showFollowUps(followUps = {}) {
  const counts = COUNTS.map(name => followUps[name.toLowerCase()]);
  if (!counts.some(Boolean)) return card.remove();

  const { next = [], overdueMs, lastDeclined = "", unsettled } = followUps;
  const overdue = overdueMs > 1000 ? element("span", { class: "bad" }, ` ${figure(overdueMs / 1000)} s overdue`) : "";
  redraw(row, ...counts.map(count => numberCell(count)));
  nextTable.hidden = !next.length;
  redraw(nextRows, ...next.map(({ due, count, position }, i) => element("tr", {},
    cell(due.replace("T", " ").replace("Z", ""), i ? "" : overdue),
    numberCell(count),
    element("td", { class: "number" }, positionLink(position)))));
  const advice = ` Neither retried nor dismissed: ${unsettled}. See “kestrel follow-up declined”.`;
  redraw(remark, lastDeclined, unsettled > 0 ? element("span", { class: "bad" }, advice) : "");
  if (!card.isConnected) byId("rules-card").after(card);
}
