// Shows how a pasted append would fare. The node judges it, from the text exactly as it was pasted.

import { call } from "./api.js";
import { byId, element, exactly, plural, whole } from "./dom.js";
import { chip, go, link, positionLink } from "./links.js";
import { spellQuery } from "./query.js";
import { eventTable } from "./table.js";

const EVENTS_SHOWN = 5;
const CLAUSES_WITH_EVENTS = 5;
/** In characters. Browsers drop an address of a few megabytes. */
const LONGEST_IN_A_LINK = 100_000;
/** Not too_large, since an append can be too large to explain and still be valid. */
const INVALID_KINDS = ["malformed", "beyond_head"];
const VERDICTS = {
  committed: ["It would commit", "good"],
  duplicate: ["It has committed already", "good"],
  key_reused: ["It would be invalid", "bad"],
  conflict: ["It would conflict", "bad"],
  declined: ["It would be declined", "bad"],
};

/** The parameters on show. An answer to earlier ones is dropped. */
let current = null;

export function startExplain() {
  byId("explain").onsubmit = submission => {
    submission.preventDefault();
    const append = byId("append").value;
    if (append.length <= LONGEST_IN_A_LINK) go("explain", { append });
    else showExplanation({ append });
  };
  // The explanation and the link are of the text that was last explained.
  byId("append").oninput = () => {
    byId("explanation").classList.add("stale");
    byId("share-append").disabled = true;
  };
}

export async function showExplanation(parameters) {
  current = parameters;
  const { append } = parameters;
  byId("explanation").classList.remove("stale");
  byId("share-append").disabled = !append || append.length > LONGEST_IN_A_LINK;
  if (!append) return show([quiet("Paste an append to see what the store would answer now, and which events, limit or rule would stop it.")]);
  byId("append").value = append;
  show([quiet("Checking…")]);
  const parts = await explain(append).catch(failure => [
    INVALID_KINDS.includes(failure.kind) ? element("h3", { class: "bad" }, "It is invalid") : element("h3", { class: "warn" }, "It could not be checked"),
    element("p", {}, failure.message),
  ]);
  if (parameters === current) show(parts);
}

const show = parts => byId("explanation").replaceChildren(...parts);

const quiet = (...children) => element("p", { class: "quiet" }, ...children);

const code = text => element("code", {}, exactly(text));

async function explain(text) {
  const answer = await call("v1/explain", text);
  const { wouldBe, key, receipt, clauses, deadline, balances, head } = answer;
  const append = JSON.parse(text.trim());
  const [verdict, tone] = VERDICTS[wouldBe];
  const keyIsUsed = key.committed || key.declined;
  const section = (heading, checks) => (checks.length ? [element("h2", {}, keyIsUsed ? `${heading}, if it had a new key` : heading), ...checks] : []);
  return [
    element("h3", { class: tone }, verdict),
    element("p", {}, ...reason(answer)),
    quiet(`As of position ${whole(head)}. The store checks in the order below, and names the first that fails.`),
    ...(append.key ? [element("h2", {}, "Key"), keyCheck(append.key, answer)] : []),
    ...section("Receipt", receipt ? [check(receipt.holds, code(append.ack.receipt), quiet(`It is from the consumer ${append.ack.consumer}.`))] : []),
    ...section("Condition", await clauseChecks(clauses, append.condition, head)),
    ...section("Deadline", deadline ? [check(deadline.holds, code(deadline.notAfter), quiet(`It is ${deadline.now} on this node.`))] : []),
    ...section("Limits", balances.filter(each => !each.rule).map(each => balanceCheck(each, append.limits[each.limit]))),
    ...section("Rules", balances.filter(each => each.rule).map(each => balanceCheck(each))),
  ];
}

function reason({ wouldBe, key, receipt, clauses, deadline, balances }) {
  if (wouldBe === "duplicate") return ["Sending it again would give the same positions, and append nothing."];
  if (wouldBe === "key_reused") return ["Its key has committed other events, or another follow-up."];
  if (key.declined) return ["Its key is closed."];
  if (receipt && !receipt.holds) return ["Its receipt has ended."];
  if (wouldBe === "conflict") return [`Committed events break clause ${clauses.findIndex(clause => !clause.holds)}.`];
  if (deadline && !deadline.holds) return ["Its deadline has passed."];
  const broken = balances.find(balance => !balance.holds);
  if (!broken) return ["Nothing stops it now. Another append may still get there first."];
  return [`It would break ${broken.rule ? `the rule ${broken.rule}` : `limit ${broken.limit}`}.`];
}

const check = (holds, ...lines) =>
  element("div", { class: "check" }, element("span", { class: `pill ${holds ? "good" : "bad"}` }, holds ? "holds" : "fails"), ...lines);

function keyCheck(name, { wouldBe, key: { committed, first, last, declined } }) {
  const fate =
    committed ? ["It committed at ", positionLink(first), ...(last > first ? [" to ", positionLink(last)] : []), "."]
    : declined ? [`It was closed after position ${whole(declined.position)}: ${declined.message}.`]
    : ["It has not been used."];
  return check(!declined && wouldBe !== "key_reused", code(name), quiet(...fate));
}

async function clauseChecks(clauses, condition, head) {
  const illustrated = [...clauses.keys()].filter(i => !clauses[i].holds).slice(0, CLAUSES_WITH_EVENTS);
  const queries = illustrated.map(i => ({ query: condition[i].query, after: clauses[i].after, before: head + 1, limit: EVENTS_SHOWN }));
  const { results } = queries.length ? await call("v1/read", { queries, atLeast: head }) : { results: [] };
  return clauses.map(({ holds, matches, after, tolerate }, i) => {
    const query = spellQuery(condition[i].query);
    const found = matches ? link({ query, after }, plural(matches, "matching event")) : "No matching event";
    const events = results[illustrated.indexOf(i)]?.events;
    return check(holds,
      element("div", {}, element("b", {}, `Clause ${i} `), code(query)),
      quiet(found, after ? ` after position ${whole(after)}` : " in all history", tolerate ? `; it tolerates ${whole(tolerate)}.` : ".",
        events?.length < matches ? ` These are the first ${events.length}.` : ""),
      ...(events ? [eventTable(events)] : []));
  });
}

function balanceCheck({ holds, rule, limit, tag, balance, change, atMost, missingAmount }, queries) {
  const counted = query => link({ query: spellQuery(query) }, code(spellQuery(query)));
  const subject = rule ? [chip("tag", tag)]
    : [counted(queries.taken), ...(queries.returned?.items?.length ? [" less ", counted(queries.returned)] : [])];
  const movement = change ? `would go from ${whole(balance)} to ${whole(balance + change)}` : `would stay at ${whole(balance)}`;
  const bound = change < 0 || atMost === undefined ? "It may not fall below 0." : `It may not rise above ${whole(atMost)}.`;
  return check(holds,
    element("div", {}, element("b", {}, `${rule ?? `Limit ${limit}`} `), ...subject),
    quiet(missingAmount ? "The rule sums amounts, and an event has none for this tag." : `The balance ${movement}. ${bound}`));
}
