// The card of read views, as their applications report them to this node. It appears once there is one.

import { call, repeat } from "./api.js";
import { byId, cell, element, figure, numberCell, redraw, visibly } from "./dom.js";

const TONES = { live: "good", building: "blue", stopped: "bad", silent: "bad" };

export function startViews(onReport) {
  const rows = element("tbody", { id: "views" });
  const heading = (name, attributes = {}) => element("th", attributes, name);
  const card = element("section", { class: "card full", id: "views-card", hidden: "" },
    element("h2", {}, "Views"),
    element("table", {},
      element("thead", {}, element("tr", {},
        heading("View"),
        ...["Position", "Lag, events", "Lag, s", "Instances", "Parked"].map(name => heading(name, { class: "number" })),
        heading("State"))),
      rows));
  byId("rules-card").after(card);

  repeat(1000, async () => {
    const answer = await call("v1/views").catch(() => null);
    if (!answer) return;
    onReport(answer.views);
    card.hidden = answer.views.length === 0;
    redraw(rows, ...answer.views.map(row));
  });
}

function row({ name, version, state, position, lagEvents, lagSeconds, instances, parked, problem, silentSeconds }) {
  const silent = state === "silent";
  const remark = silent ? `No instance has reported for ${figure(silentSeconds)} s.` : problem;
  return element("tr", {},
    cell(element("b", {}, name), element("span", { class: "quiet" }, `\u00a0v${version}`)),
    numberCell(position),
    numberCell(lagEvents),
    element("td", { class: "number" }, figure(lagSeconds ?? null)),
    numberCell(silent ? null : instances),
    numberCell(parked),
    cell(element("span", { class: TONES[state] }, state), " ", element("span", { class: "quiet" }, visibly(remark ?? ""))));
}
