// The rules: first those that the leader has applied lately, with their fullest tags, and then others by name.

import { byId, cell, element, exactly, figure, numberCell, redraw, whole } from "./dom.js";
import { chip } from "./links.js";

export const RULES_SHOWN = 8;
const TAGS_SHOWN = 3;
/** The status gives this as `atMost` for a rule that has no upper bound. */
const UNBOUNDED = 2 ** 63;

/** `listed` are the first few rules by name, and `activity` is from the leader's status. */
export function showRules(listed, activity, rates) {
  const active = activity?.active ?? [];
  const rows = [...active, ...listed.filter(rule => !active.some(other => other.name === rule.name))].slice(0, RULES_SHOWN);
  const count = Math.max(activity?.count ?? 0, rows.length);
  byId("rules-card").hidden = count === 0;
  redraw(byId("rules"), ...rows.map(rule =>
    row({ ...listed.find(other => other.name === rule.name), ...rule }, rates?.declinedBy.get(rule.name))));
  redraw(byId("more-rules"), count > rows.length ? `${whole(count - rows.length)} more; 'kestrel rule list' shows them all.` : "");
}

function row({ name, tag, tagPrefix, taken, returned, atMost, declined, hotTags = [] }, declinedPerSecond) {
  const counted = taken ? [...taken.map(type => `+${type}`), ...returned.map(type => `−${type}`)].join(" ") : "";
  return element("tr", {},
    cell(element("b", {}, name)),
    element("td", { class: "covers" }, exactly(tag ?? (tagPrefix ? `${tagPrefix}*` : "")), element("small", {}, exactly(counted))),
    numberCell(atMost ?? hotTags.find(hot => hot.atMost < UNBOUNDED)?.atMost),
    element("td", { class: "number" }, figure(declinedPerSecond ?? 0)),
    numberCell(declined ?? 0),
    cell(...hotTags.slice(0, TAGS_SHOWN).map(gauge)));
}

function gauge({ tag, balance, atMost }) {
  return element("span", { class: balance >= atMost ? "gauge full-up" : "gauge" },
    chip("tag", tag),
    atMost < UNBOUNDED ? element("progress", { max: Math.max(1, atMost), value: atMost ? Math.max(0, balance) : 1 }) : " ",
    whole(balance));
}
