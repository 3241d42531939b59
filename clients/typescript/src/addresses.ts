// Address lists, which may name their cluster as ID@host:port,host:port, and which cluster a node is of.
import { InvalidError } from "./errors.js";
import { NodeStatus_Role, type NodeStatus } from "./generated/kestrel/v1/admin_pb.js";
import { describe, split } from "./hosts.js";

export interface AddressList {
  /** If set, a node of any other is never used. */
  cluster?: string;
  addresses: readonly string[];
}

/** Takes the list whole, or split at its commas. */
export function parse(parts: readonly string[]): AddressList {
  const entries = parts.flatMap((part) => part.split(",")).map((entry) => entry.split("@").map((half) => half.trim()));
  const addresses = [...new Set(entries.map((halves) => halves.at(-1)!))];
  if (addresses.length === 0 || !addresses.every((address) => /^[^/]+:\d+$/.test(address))) {
    throw new TypeError("give each address as host:port");
  }
  const named = entries.filter((halves) => halves.length > 1);
  const names = [...new Set(named.map((halves) => halves.slice(0, -1).join("@").toLowerCase()))];
  if (!names.every((name) => /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/.test(name))) {
    throw new TypeError("what stands before the @ is not a cluster's id; 'kestrel status' prints the list with its id");
  }
  if (names.length > 1) throw new TypeError(`the addresses name two clusters, ${names.join(" and ")}`);
  return { cluster: names[0], addresses };
}

/** Any history that a cluster has or had names it. A rehearsal is another cluster. */
export function isOf(cluster: string, node: NodeStatus): boolean {
  return node.history === cluster || node.ancestors.some((each) => each.history === cluster && each.sameCluster);
}

export function descends(node: NodeStatus, history: string): boolean {
  return node.ancestors.some((each) => each.history === history);
}

/** Its first history. A node of an earlier release lists no ancestors, so one of the others may speak for it. */
export function clusterOf(node: NodeStatus, others: readonly NodeStatus[] = []): string {
  const best = others
    .filter((other) => isOf(node.history, other))
    .reduce((one, other) => (other.ancestors.length > one.ancestors.length ? other : one), node);
  return best.ancestors.filter((each) => each.sameCluster).at(-1)?.history ?? best.history;
}

/**
 * The cluster that a list with no id means, if a node that has a history has answered. It is an error if the nodes are
 * of several. So is a list of several addresses, since the cluster that is meant may be down at some of them while
 * another answers at the rest.
 */
export function impliedCluster(
  given: readonly string[],
  nodes: ReadonlyMap<string, NodeStatus>,
): string | InvalidError | undefined {
  const all = [...nodes.values()];
  const addresses = new Map<string, string[]>();
  for (const [address, node] of nodes) {
    // Read replicas outlive a restore. One that has stopped serving is no sign that its own cluster is still there.
    const stoppedReplica = node.role === NodeStatus_Role.REPLICA && !node.ready;
    if (!node.history || (stoppedReplica && all.some((other) => descends(other, node.history)))) continue;
    const cluster = clusterOf(node, all);
    addresses.set(cluster, [...(addresses.get(cluster) ?? []), address]);
  }
  const [answering] = addresses.keys();
  if (!answering) return undefined;
  if (addresses.size === 1) {
    if (given.length === 1) return answering;
    const where = describe(addresses.get(answering)!);
    const advice = `If you mean the one that answers at ${where}, give ${answering}@${given.join(",")}`;
    const message = `addresses: are several, so they need their cluster's id. ${advice}`;
    return new InvalidError("MALFORMED", "addresses", message);
  }
  const lists = [...addresses].map(([cluster, its]) => `${cluster}@${describe(its)}`).join(" and ");
  const message = `addresses: lead to different clusters: ${lists}. Give the one that you mean, written so`;
  return new InvalidError("MALFORMED", "addresses", message);
}

/** Why the cluster that answers at a name with no id is not used. Another may be paused at its `silent` hosts. */
export function doubtAbout(
  answering: string,
  nodes: ReadonlyMap<string, NodeStatus>,
  silent: readonly string[],
): string | undefined {
  const isAHost = (host: string) => split(host).ip !== undefined;
  const all = [...nodes.values()];
  const paused = silent.filter(isAHost);
  const answered = Math.max(1, [...nodes.keys()].filter(isAHost).length);
  const absent = new Set(all.flatMap(({ members }) => members.filter(({ voter }) => voter).map(({ id }) => id)));
  for (const { node } of all) absent.delete(node);
  const hasStrangers = paused.length > absent.size;
  const doubtful = all.some(({ ancestors }) => ancestors.some((each) => !each.sameCluster))
    ? hasStrangers || paused.length >= answered
    : hasStrangers && paused.length > answered && !all.some(({ role }) => role === NodeStatus_Role.REPLICA);
  const advice = `so another cluster may be meant. If not, write ${answering}@ before the name`;
  return doubtful ? `there is no answer from ${describe(paused)}, ${advice}` : undefined;
}

/**
 * Whether a cluster may only be paused or restarting, although others answer at some of its addresses. It decides
 * between a wait and an error, and never which cluster is used.
 * @param silent the addresses and hosts that let a request wait, as a paused node does
 */
export function mayBeAway(
  addresses: readonly string[],
  strangers: ReadonlyMap<string, NodeStatus>,
  silent: readonly string[] = [],
): boolean {
  const taken = [...strangers].flatMap(([host, { members }]) => [
    split(host).address,
    ...members.map((member) => member.grpcAddress),
  ]);
  const left = addresses.filter((address) => !taken.includes(address));
  const isOfTheList = (host: string) => host !== split(host).address && addresses.includes(split(host).address);
  return 2 * left.length > addresses.length || silent.some((host) => left.includes(host) || isOfTheList(host));
}
