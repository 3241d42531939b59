import { NodeStatus_Role, type NodeStatus } from "./generated/kestrel/v1/admin_pb.js";
import { split } from "./hosts.js";

/**
 * The addresses of a list that gave no answer, and that the cluster that did has never known. The cluster that is meant
 * may be paused or restarting there, while a rehearsal or an unrelated one runs at another of them.
 */
export class Unheard {
  readonly addresses: string[] = [];
  readonly besideARehearsal: boolean;
  readonly #held: string[] = [];
  readonly #silent: number;
  readonly #voters: number;
  /** How many of its nodes may be among `addresses`, under a name that it does not know. */
  readonly #unplaced: number;
  /** A list that has one read replica is likely to have more. */
  readonly #besideAReplica: boolean;

  /**
   * @param answers of one cluster
   * @param silent those that let a request wait, and did not turn the connection away
   */
  constructor(given: readonly string[], answers: ReadonlyMap<string, NodeStatus>, silent: readonly string[] = []) {
    const nodes = [...answers.values()].filter((node) => node.history);
    const members = nodes.flatMap((node) => node.members);
    const listed = new Set(members.map((member) => member.grpcAddress));
    for (const address of given) {
      const isItsHost = (host: string) => host !== address && split(host).address === address;
      const hosts = [...answers.keys()].filter(isItsHost);
      if (listed.has(address)) this.#held.push(address);
      else if (hosts.length === 0) (answers.has(address) ? this.#held : this.addresses).push(address);
      else {
        this.#held.push(...hosts);
        // A host that turns the connection away does not count: localhost often lists one.
        this.addresses.push(...silent.filter(isItsHost));
      }
    }
    const knownOnce = new Set(nodes.flatMap(knownTo));
    this.addresses = this.addresses.filter((address) => !knownOnce.has(address));
    this.#silent = this.addresses.filter((address) => silent.includes(address)).length;
    this.besideARehearsal = nodes.some((node) => node.ancestors.some((each) => !each.sameCluster));
    const hasOtherNames = this.#held.some((address) => !listed.has(address));
    const unplaced = new Set(members.filter((member) => member.voter).map((member) => member.id));
    this.#voters = unplaced.size;
    for (const { id, grpcAddress } of members) {
      if (hasOtherNames ? given.includes(grpcAddress) : grpcAddress !== "") unplaced.delete(id);
    }
    for (const { node } of nodes) unplaced.delete(node);
    const isAVoters = (address: string) => members.some(({ voter, grpcAddress }) => voter && grpcAddress === address);
    const replicas = [...knownOnce].filter(
      (address) => hasOtherNames && !given.includes(address) && !isAVoters(address),
    );
    this.#unplaced = unplaced.size + replicas.length;
    this.#besideAReplica = nodes.some(({ role }) => role === NodeStatus_Role.REPLICA);
  }

  /** For a list with no id: why the cluster that answered cannot be taken for the one that is meant. */
  doubtAbout(answering: string): string | undefined {
    // A paused node is silent, while a stale address usually refuses.
    const silentStrangers = this.addresses.length <= this.#unplaced ? 0 : this.#silent;
    // A list that was written for a rehearsal would have all of its voters before it had any stranger.
    const isAnothersList = this.addresses.length > this.#unplaced && this.#held.length < this.#voters;
    const doubtful = this.besideARehearsal
      ? silentStrangers > 0 || isAnothersList || this.addresses.length >= this.#held.length
      : !this.#besideAReplica && silentStrangers > this.#held.length;
    if (this.addresses.length === 0 || !doubtful) return undefined;
    return (
      `there is no answer from ${this.addresses.join(", ")}, where the cluster ${answering} has no member, so ` +
      `another may be meant. If not, write ${answering}@ before the addresses`
    );
  }

  /** For a list with an id, at which only another cluster answered: whether its own is worth waiting for. */
  get mayHideTheNamedCluster(): boolean {
    return this.#silent > 0 || this.addresses.length > this.#held.length;
  }
}

/** Those of its present and former members, read replicas among them. */
function knownTo({ details }: NodeStatus): string[] {
  return (details?.tree as { knownAddresses?: string[] } | undefined)?.knownAddresses ?? [];
}
