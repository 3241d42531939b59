// A tag's history: how many events it has, and its balance under each rule, now and after each event on show.

import { call } from "./api.js";
import { element, exactly, plural, whole } from "./dom.js";
import { amountOf } from "./table.js";

const RULES_SHOWN = 6;

export const rulesCovering = tag => call(`v1/rules?${new URLSearchParams({ tag, limit: RULES_SHOWN, consistency: "any" })}`);

/** `events` are consecutive events of the tag, newest first. Gives the figures for its card, and a column for each rule. */
export async function tagHistory(tag, { rules, truncated }, { events, head }) {
  const types = [...new Set(events.map(event => event.type))].sort();
  const beyondPage = (events[0]?.position ?? 0) + 1;

  // One read answers them all. Each count is a function that gives its number once the answer is here.
  const queries = [];
  const count = (counted, before, sum) => {
    const wanted = sum ? "sum" : "count";
    const index = queries.push({ query: { items: [{ types: counted, tags: [tag] }] }, before, [wanted]: true }) - 1;
    return () => results[index][wanted];
  };
  const balance = ({ taken, returned, sum }, before) => {
    const [plus, minus] = [count(taken, before, sum), returned.length ? count(returned, before, sum) : () => 0];
    return () => plus() - minus();
  };
  const total = count([], head + 1);
  const ofTypes = types.map(type => count([type], head + 1));
  const balances = rules.map(rule => ({ rule, now: balance(rule, head + 1), atTop: balance(rule, beyondPage) }));
  const { results } = await call("v1/read", { queries, atLeast: head });

  const others = total() - ofTypes.reduce((sum, ofType) => sum + ofType(), 0);
  const kinds = [...types.map((type, i) => `${whole(ofTypes[i]())} ${type}`), ...(others ? [plural(others, "other")] : [])];
  return {
    figures: [
      figure(tag, {}, [element("b", {}, whole(total())), total() === 1 ? "event" : "events"], kinds.join(", ")),
      ...balances.map(({ rule, now }) => balanceFigure(rule, now())),
      ...(rules.length ? [] : [figure("Balances", { class: "quiet" }, ["No rule covers this tag."], "")]),
      ...(truncated ? [figure("More rules", { class: "quiet" }, ["'kestrel rule list' shows them all."], "")] : []),
    ],
    columns: balances.map(({ rule, atTop }) => ({ heading: rule.name, cells: runningBalance(rule, tag, events, atTop()) })),
  };
}

const figure = (heading, attributes, contents, note) =>
  element("div", attributes, element("h2", {}, exactly(heading)), ...contents, element("small", {}, exactly(note)));

function balanceFigure({ name, taken, returned, atMost }, balance) {
  return figure(name, balance >= atMost || balance < 0 ? { class: "full-up" } : {},
    [element("b", {}, whole(balance)), ...(atMost === undefined ? [] : [`of at most ${whole(atMost)}`,
      element("progress", { max: Math.max(1, atMost), value: atMost ? Math.max(0, balance) : 1 })])],
    [...taken.map(type => `+${type}`), ...returned.map(type => `−${type}`)].join(" "));
}

function runningBalance({ taken, returned, sum }, tag, events, afterNewest) {
  let balance = afterNewest;
  return events.map(event => {
    const units = sum ? amountOf(event, tag) ?? 0 : 1;
    const change = taken.includes(event.type) ? units : returned.includes(event.type) ? -units : 0;
    const cell = element("td", { class: change ? "number balance" : "number balance quiet" }, whole(balance));
    balance -= change;
    return cell;
  });
}
