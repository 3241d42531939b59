import { clusterOf, descends, doubtAbout, impliedCluster, isOf, mayBeAway, type AddressList } from "./addresses.js";
import { InvalidError } from "./errors.js";
import type { NodeStatus } from "./generated/kestrel/v1/admin_pb.js";
import { split } from "./hosts.js";

/** How long a silent address holds up a client whose addresses do not name their cluster. */
const SILENCE_MILLIS = 1_000;

/**
 * Finds the cluster that a new client is for, before any call is sent. If the addresses name it, the first of its nodes
 * that is ready settles that. Otherwise there must be only one, and all of its hosts must be of one cluster.
 */
export class Discovery {
  #waitUntil = Infinity;

  constructor(
    private readonly given: AddressList,
    private readonly history: string | undefined,
  ) {}

  /**
   * @param nodes the latest status of each node that has one, by address
   * @param unheard whether some given address has neither answered nor failed yet
   * @param silent the addresses and hosts that let a request wait
   * @returns the nodes of the cluster, and one that is `ready` if the search is over; or why waiting will not help
   */
  judge(
    nodes: ReadonlyMap<string, NodeStatus>,
    unheard: boolean,
    silent: readonly string[],
  ): { own: NodeStatus[]; ready?: NodeStatus; denial?: InvalidError; doubt?: string } {
    const all = [...nodes.values()];
    if (all.length > 0) this.#waitUntil = Math.min(this.#waitUntil, performance.now() + SILENCE_MILLIS);
    const waiting = unheard && performance.now() < this.#waitUntil;
    if (waiting && !this.given.cluster) return { own: [] };
    const seeds = new Map([...nodes].filter(([address]) => this.given.addresses.includes(split(address).address)));
    const cluster = this.given.cluster ?? impliedCluster(this.given.addresses, seeds);
    if (cluster instanceof InvalidError) return { own: [], denial: cluster };
    const doubt = cluster && !this.given.cluster && doubtAbout(cluster, seeds, silent);
    if (doubt) return { own: [], doubt };

    const own = all.filter((node) => !node.history || (cluster && this.#isOwn(cluster, node, all)));
    // One that has yet to hear of a vouch has fewer ancestors.
    const [ready] = own.filter((node) => node.ready).sort((a, b) => b.ancestors.length - a.ancestors.length);
    const stranger = [...nodes].find(([, node]) => node.ready);
    if (own.length > 0 || waiting || !stranger || !cluster) return { own, ready };
    const [address, node] = stranger;
    const wanted = this.history ? `${cluster} with the history ${this.history}` : cluster;
    const found = `${address} is of the cluster ${clusterOf(node)}, and has the history ${node.history}`;
    const message = `addresses: no node of the cluster ${wanted} answers. ${found}`;
    if (mayBeAway(this.given.addresses, seeds, silent)) return { own, doubt: message };
    return { own, denial: new InvalidError("OTHER_HISTORY", "addresses", message) };
  }

  #isOwn(cluster: string, node: NodeStatus, all: readonly NodeStatus[]): boolean {
    if (this.history && node.history !== this.history && !descends(node, this.history)) return false;
    return all.some((other) => isOf(cluster, other) && isOf(node.history, other));
  }
}
