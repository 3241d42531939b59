// A table of events.

import { cell, element, exactly, labelCells, visibly } from "./dom.js";
import { jsonNodes } from "./json.js";
import { chip, positionLink } from "./links.js";

const PREVIEW_CHARACTERS = 200;

/**
 * Each of `columns` is { heading, cells }, with a cell for each event. `opened` has the positions whose data is unfolded.
 * It is kept up to date, so that a table drawn again looks the same.
 */
export function eventTable(events, { isMarked = () => false, columns = [], opened = new Set() } = {}) {
  const heading = (text, attributes = {}) => element("th", attributes, text);
  return labelCells(element("table", { class: "events" },
    element("thead", {}, element("tr", {},
      heading("Position", { class: "number" }), heading("Time, UTC"), heading("Type"), heading("Tags"),
      ...columns.map(column => heading(column.heading, { class: "number" })),
      heading("Data"))),
    element("tbody", {}, ...events.map((event, i) => element("tr", isMarked(event) ? { class: "marked" } : {},
      element("td", { class: "number" }, positionLink(event.position)),
      element("td", { class: "quiet" }, event.timestamp.replace("T", " ").replace("Z", "")),
      cell(chip("type", event.type)),
      cell(...event.tags.flatMap(tag => [chip("tag", tag), ...amount(amountOf(event, tag))])),
      ...columns.map(column => column.cells[i]),
      cell(contents(event, opened)))))));
}

export const amountOf = ({ amounts = {} }, tag) => (Object.hasOwn(amounts, tag) ? amounts[tag] : undefined);

const amount = value => (value === undefined ? [] : [element("b", { class: "amount" }, `${value.toLocaleString("en-US")} `)]);

/** Without half a character at its end, which would be marked. */
const startOf = text => text.slice(0, PREVIEW_CHARACTERS).replace(/\p{Cs}$/u, "");

function contents(event, opened) {
  const text = event.data ?? `base64: ${event.dataBase64}`;
  const details = element("details", {}, element("summary", {}, visibly(startOf(text) || "no data")));
  details.open = opened.has(event.position);
  details.ontoggle = () => {
    if (details.open) opened.add(event.position);
    else opened.delete(event.position);
    if (details.children.length === 1) details.append(...unfolded(event, text));
  };
  return details;
}

function unfolded({ position, cursor, id, writer, metadata = {} }, text) {
  const facts = [
    ...Object.entries({ cursor: cursor > position && String(cursor), id, writer }).filter(([, value]) => value),
    ...Object.entries(metadata).map(([name, value]) => [`metadata.${name}`, value]),
  ];
  return [
    element("pre", text ? {} : { hidden: "" }, jsonNodes(text) ?? visibly(text)),
    element("dl", {}, ...facts.flatMap(([name, value]) => [element("dt", {}, exactly(name)), element("dd", {}, exactly(value))])),
  ];
}
