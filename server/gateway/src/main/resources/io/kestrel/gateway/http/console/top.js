// The cards of the busiest tokens and tags. The nodes sample their calls only while somebody asks.

import { call, repeat } from "./api.js";
import { byId, cell, element, numberCell, redraw } from "./dom.js";
import { chip } from "./links.js";

const ROWS_SHOWN = 8;

export function startTop() {
  repeat(2000, async () => {
    if (byId("cluster-page").hidden) return;
    const report = await call("v1/top", undefined, { optional: true }).catch(() => null);
    byId("top-tokens-card").hidden = byId("top-tags-card").hidden = !report;
    if (!report) return;
    show("top-tokens", "Nobody is appending or reading.", report.tokens.map(token => [
      cell(token.name || "(none)"),
      ...[token.appendsPerSecond, token.bytesPerSecond, token.readsPerSecond].map(numberCell),
    ]));
    show("top-tags", "No tag stands out.", report.tags.map(({ tag, eventsPerSecond, readsPerSecond }) =>
      [cell(chip("tag", tag)), numberCell(eventsPerSecond), numberCell(readsPerSecond)]));
    byId("top-silent").textContent = report.silent.length ? `No answer from ${report.silent.join(", ")}.` : "";
  });
}

function show(id, ifNone, rows) {
  const shown = rows.length ? rows.slice(0, ROWS_SHOWN) : [[element("td", { class: "quiet", colspan: 3 }, ifNone)]];
  redraw(byId(id), ...shown.map(cells => element("tr", {}, ...cells)));
}
