// The card of follow-ups. It appears once the log has had one.

import { byId, cell, element, figure, numberCell, redraw } from "./dom.js";

const COUNTS = ["Pending", "Committed", "Dropped", "Declined"];

const row = element("tr", { id: "follow-ups" });
const remark = element("p", { class: "quiet" });
const headings = [...COUNTS.map(name => element("th", { class: "number" }, name)), element("th", {}, "Next due")];
const card = element("section", { class: "card full", id: "follow-ups-card" },
  element("h2", {}, "Follow-ups"),
  element("table", {}, element("thead", {}, element("tr", {}, ...headings)), element("tbody", {}, row)),
  remark);

export function showFollowUps(followUps = {}) {
  const counts = COUNTS.map(name => followUps[name.toLowerCase()]);
  if (!counts.some(Boolean)) return card.remove();

  const { nextDue, nextPosition, overdueMs, lastDeclined = "" } = followUps;
  const overdue = overdueMs > 1000 ? element("span", { class: "bad" }, ` ${figure(overdueMs / 1000)} s overdue`) : "";
  const next = nextDue ? `${nextDue}, of position ${nextPosition}` : "";
  redraw(row, ...counts.map(count => numberCell(count)), cell(next, overdue));
  redraw(remark, lastDeclined);
  if (!card.isConnected) byId("rules-card").after(card);
}
