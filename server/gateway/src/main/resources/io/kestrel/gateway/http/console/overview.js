// The heading, the members and the hottest tags. The first of `nodes` is the one that served the page.

import { byId, cell, element, figure, numberCell, plural, redraw, whole } from "./dom.js";
import { chip } from "./links.js";

const HOTTEST_SHOWN = 4;
const MOST_REPLICAS_LISTED = 8;
const ROLE_TONES = { leader: "accent", follower: "blue", candidate: "warn", replica: "quiet" };

export const leaderOf = nodes => nodes.filter(node => node.role === "leader").sort((a, b) => b.term - a.term)[0];

export function showOverview(nodes, rates, views, consumers) {
  const leader = leaderOf(nodes);
  const head = Math.max(...nodes.map(node => node.head));
  const answers = ({ id }) => nodes.some(node => node.node === id);
  const silent = nodes[0].members.filter(member => (member.voter || surveysReplicas(nodes[0])) && !answers(member));
  const gone = absentReplicas(nodes).filter(replica => !answers(replica) && !silent.some(({ id }) => id === replica.id));
  const spares = (leader ?? nodes[0]).details.spares?.nodes ?? [];
  const unlisted = spares.filter(spare => !answers(spare) && !silent.some(({ id }) => id === spare.id) && spare.state !== "ready");
  const troubled = silent.length + unlisted.length + nodes.filter(isTroubled).length;
  const replicas = Math.max(gone.length, replicasInTrouble(leader ?? nodes[0], nodes));
  const stuck = views.filter(({ state, problem, parked }) => ["stopped", "silent"].includes(state) || problem || parked).length;
  const { slowVoters: slow = [], voterWaits: waits = {} } = (leader ?? nodes[0]).details;
  const parked = consumers.reduce((sum, consumer) => sum + consumer.parked, 0);

  if (!nodes[0].history) showHealth("not founded", "warn");
  else if (!leader) showHealth("no leader", "bad");
  else if (slow.length && troubled <= slow.length) showHealth(slow.map(({ id, part }) => `${id} has a slow ${part}`).join(", "), "warn");
  else if (troubled) showHealth(`${troubled} of ${nodes.length + silent.length + unlisted.length} nodes in trouble`, "warn");
  else if (replicas) showHealth(`${plural(replicas, "read replica")} gone or not ready`, "warn");
  else if (stuck) showHealth(`${plural(stuck, "view")} in trouble`, "warn");
  else if (parked) showHealth(plural(parked, "parked message"), "warn");
  else showHealth("healthy", "good");

  showFacts(nodes[0], leader, head, spares);
  const rows = [...nodes.map(node => [node.node, memberRow(node, head, rates, waitsCell(waits[node.node], slow.find(({ id }) => id === node.node)))]),
    ...silent.map(member => [member.id, silentRow(member, "does not answer")]),
    ...unlisted.map(spare => [spare.id, silentRow(spare, spareState(spare), "spare")]),
    ...gone.map(replica => [replica.id, silentRow(replica, replica.wasAsked ? "does not answer" : "gone or not ready")])];
  rows.sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  redraw(byId("members"), ...rows.map(([, row]) => row));
  redraw(byId("repairs"), ...nodes.flatMap(repairs));
  showHottest(leader?.details.hottestTags ?? []);
}

const isTroubled = ({ ready, waitingFor, details: { warnings, healing } }) =>
  !ready || waitingFor || warnings?.length || healing.damagedSegments;

const spareState = ({ state, replaces, problem }) =>
  [state, replaces && `to replace ${replaces}`, problem].filter(Boolean).join(", ");

const surveysReplicas = node => node.details.tree.replicas <= MOST_REPLICAS_LISTED;

/** Those that any node misses. Only the node that serves the page has asked its own. */
function absentReplicas(nodes) {
  const missed = nodes.flatMap((node, i) => (node.details.tree.absentReplicas ?? []).map(replica => ({ ...replica, wasAsked: i === 0 })));
  const isReady = ({ id }) => leaderOf(nodes)?.members.some(member => member.id === id);
  return missed.filter((replica, i) => missed.findIndex(({ id }) => id === replica.id) === i && !isReady(replica));
}

/** A node lists only those that are ready, and only a sample of a large fleet. One that has just begun remembers none. */
function replicasInTrouble(node, nodes) {
  const { replicas } = node.details.tree;
  const replicasLately = Math.max(...nodes.filter(each => each.role !== "replica").map(each => each.details.tree.replicasLately ?? 0));
  const isSpare = ({ id }) => node.details.spares?.nodes.some(spare => spare.id === id);
  const unlisted = replicas - node.members.filter(member => !member.voter && !isSpare(member)).length;
  return Math.max(0, replicasLately - replicas) + (surveysReplicas(node) ? Math.max(0, unlisted) : 0);
}

export function showHealth(text, tone) {
  if (byId("health").textContent !== text) byId("health").textContent = text;
  byId("health").className = `pill ${tone}`;
}

function showFacts(self, leader, head, spares) {
  const facts = {
    "Events": whole(head),
    "Leader": leader?.node ?? "none",
    "Term": whole((leader ?? self).term),
    "Read replicas": whole((leader ?? self).details.tree.replicas),
    ...spares.length && { "Spares ready": `${spares.filter(({ state }) => state === "ready").length} of ${spares.length}` },
    "History": self.history?.slice(0, 8) ?? "none",
    "Served by": self.node,
  };
  redraw(byId("facts"), ...Object.entries(facts).map(([name, value]) =>
    element("div", {}, element("dt", {}, name), element("dd", {}, value))));
  document.title = `${self.node} · Kestrel`;
}

function memberRow(node, head, rates, waits) {
  return element("tr", {},
    nameCell(node.node, node.members.find(member => member.id === node.node), node.details.tree.zone),
    cell(element("span", { class: `pill ${ROLE_TONES[node.role]}` }, node.details.spare ? "spare" : node.role)),
    numberCell(node.head),
    numberCell(head - node.head),
    numberCell(rates?.readsAt.get(node.node)),
    numberCell(node.details.subscriptions),
    waits,
    stateCell(node, head));
}

/** Only voters are compared. */
function waitsCell(waits, slowness) {
  if (!waits) return numberCell(null);
  const parts = ["processor", "disk", "link"].map(part => element(slowness?.part === part ? "b" : "span",
    slowness?.part === part ? { class: "warn", title: `slow ${part}` } : { title: part },
    waits[part] ? (waits[part].worstMicros / 1000).toFixed(1) : "–"));
  return element("td", { class: "number waits" }, parts[0], " · ", parts[1], " · ", parts[2]);
}

function silentRow(member, state, role = "silent") {
  return element("tr", {},
    nameCell(member.id, member, member.zone),
    cell(element("span", { class: "pill bad" }, role)),
    ...[1, 2, 3, 4, 5].map(() => numberCell(null)),
    element("td", { class: "bad" }, state));
}

const nameCell = (id, member, zone) =>
  cell(element("b", {}, id), element("small", {}, [member?.grpc, zone].filter(Boolean).join(" · ")));

function stateCell({ ready, waitingFor, details: { indexHead, healing, warnings } }, head) {
  if (!ready && indexHead < head) {
    return element("td", { class: "warn", title: waitingFor ?? "" },
      element("progress", { max: head, value: indexHead }), `catching up, ${Math.floor(100 * indexHead / head)}%`);
  }
  if (waitingFor) return element("td", { class: "warn" }, `waiting: ${waitingFor}`);
  if (healing.damagedSegments) return element("td", { class: "warn" }, `repairing, damaged segments left: ${healing.damagedSegments}`);
  if (warnings?.length) return element("td", { class: "warn" }, warnings.join(" "));
  return cell(element("span", { class: "good" }, "ready"), element("small", {}, `${whole(healing.scrubbedBytes / 2 ** 20)} MiB checked`));
}

function repairs({ node, details: { healing, indexRebuilds, warnings = [] } }) {
  const lines = [...warnings, ...healing.reports.slice(-2)];
  if (healing.repairedEntries) lines.push(`Entries repaired since it started: ${whole(healing.repairedEntries)}.`);
  if (indexRebuilds) lines.push(`Rebuilds of its index: ${indexRebuilds}.`);
  return lines.map(line => element("li", {}, element("b", {}, node), " ", line));
}

function showHottest(tags) {
  const rows = tags.slice(0, HOTTEST_SHOWN).map(({ tag, conflictsPerSecond, waiting }) =>
    element("tr", {}, cell(chip("tag", tag)), element("td", { class: "number" }, figure(conflictsPerSecond)), numberCell(waiting)));
  if (!rows.length) rows.push(element("tr", {}, element("td", { class: "quiet", colspan: 3 }, "Nobody is competing.")));
  redraw(byId("hottest"), ...rows);
}
