// Surveys the cluster once a second, and hands what it hears to each part of the page.

import { call, onSignIn, repeat } from "./api.js";
import { Chart } from "./chart.js";
import { byId } from "./dom.js";
import { showEvents, startEvents } from "./events.js";
import { showExplanation, startExplain } from "./explain.js";
import { noteHistory, showLinkedPage, startLinks } from "./links.js";
import { leaderOf, showHealth, showOverview } from "./overview.js";
import { ratesBetween } from "./rates.js";
import { RULES_SHOWN, showRules } from "./rules.js";
import { showFollowUps } from "./follow-ups.js";
import { startTop } from "./top.js";
import { startViews } from "./views.js";
import { startConsumers } from "./consumers.js";

const charts = [
  new Chart(byId("appends"), [
    { label: "committed", tone: "good", value: rates => rates.appends.committed },
  ]),
  new Chart(byId("latency"), [
    { label: "median", tone: "blue", value: rates => rates.median },
    { label: "99th percentile", tone: "accent", value: rates => rates.p99 },
  ]),
  new Chart(byId("conflicts"), [
    { label: "conflicts", tone: "warn", value: rates => rates.appends.conflict },
    { label: "declined", tone: "blue", value: rates => rates.appends.declined },
    { label: "refused or unknown", tone: "bad", value: rates => rates.appends.refused + rates.appends.unknown },
  ]),
];

let previous = null;
let rules = [];
let views = [];

/** The node that serves the page may be behind. */
const bestInformed = () => previous && (leaderOf(previous.nodes) ?? previous.nodes[0]);

function consumers() {
  const { consumers = [], consumersBeingCounted = [] } = bestInformed().details;
  return [...consumers, ...consumersBeingCounted].sort((a, b) => (a.name < b.name ? -1 : 1));
}

async function survey() {
  // The nodes count when they are asked. The answer may then wait for a silent one.
  const millis = performance.now();
  const answer = await call("v1/cluster").catch(failure =>
    failure.refused ? showHealth("needs a token", "warn") : showHealth("this node does not answer", "bad"));
  byId("cluster-page").classList.toggle("stale", !answer);
  const now = answer && { millis, nodes: answer.nodes };
  const rates = now && previous ? ratesBetween(previous, now) : null;
  previous = now;
  charts.forEach(chart => chart.add(millis, rates));
  if (!now) return;
  noteHistory(now.nodes[0].history);
  showOverview(now.nodes, rates, views, consumers());
  showFollowUps(bestInformed().details.followUps);
  showRules(rules, leaderOf(now.nodes)?.details.rules, rates);
}

/** Only a node that is ready can list them. */
async function listRules() {
  if (!previous?.nodes[0].ready) return;
  rules = await call(`v1/rules?consistency=any&limit=${RULES_SHOWN}`).then(list => list.rules, () => rules);
}

onSignIn(showLinkedPage);
startEvents();
startViews(reported => (views = reported));
startConsumers(() => previous?.nodes[0], () => previous && consumers());
startExplain();
startLinks({ cluster() {}, events: showEvents, explain: showExplanation });
startTop();
repeat(1000, survey);
repeat(1000, listRules);
