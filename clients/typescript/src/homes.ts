import type { Connection } from "./connection.js";
import type { InvalidError } from "./errors.js";
import { NodeStatus_Role, type NodeStatus } from "./generated/kestrel/v1/admin_pb.js";

/** A node that has owed its status for this long is used only if there is no other. */
const SILENT_MILLIS = 750;
/** How long a node is passed over once a call has failed there. */
const FAILED_MILLIS = 5_000;
/** The same if a read was left waiting, as by a node whose disk is full or hangs. Each further try would wait too. */
export const STUCK_MILLIS = 30_000;
/** With more voters than this, even the clients in the leader's own zone spare it. */
const FEW_VOTERS = 3;

const UNUSABLE = 0;
const SILENT = 1;
const AVOIDED = 2;
const READY = 3;
/** A voter that has the latest leader. */
const FRONT = 4;

export class Node {
  /** Its latest status, unless the latest request for it failed. */
  heard?: NodeStatus;
  /** The same, if it is of the client's history. */
  status?: NodeStatus;
  /** Set if its latest answer turned the token away, or came from another history. */
  denial?: InvalidError;
  problem = "no answer";
  askedAt = -Infinity;
  /** It has neither answered nor failed yet. */
  untried = true;
  /** A request for its status ran out of time, and it has neither answered nor refused a connection since. */
  timedOut = false;
  cancelAsking?: () => void;
  /** When the hosts of its name were last sought, and whether that is still under way. */
  hostsSoughtAt = -Infinity;
  seeksHosts = false;
  /** Each client ranks the nodes once, at random. So clients spread evenly, and again when a node has returned. */
  readonly lot = Math.random();
  #failure?: { at: number; until: number; term?: bigint };

  constructor(
    readonly address: string,
    readonly connection: Connection,
    private readonly clientZone?: string,
  ) {}

  get silent(): boolean {
    return this.cancelAsking !== undefined && performance.now() - this.askedAt > SILENT_MILLIS;
  }

  get usable(): boolean {
    return this.status?.ready === true && this.connection.connected;
  }

  get serves(): boolean {
    return this.usable && !this.silent;
  }

  /** Whether it is in the client's zone. A read replica may be missing from its own list of members. */
  get near(): boolean {
    const tree = this.status?.details?.tree as { zone?: string } | undefined;
    return this.clientZone !== undefined && tree?.zone === this.clientZone;
  }

  get leads(): boolean {
    return this.status?.role === NodeStatus_Role.LEADER && this.serves;
  }

  /** Zero unless it was lately. Calls fail on every node during an election, so a new term clears it. */
  get failedAt(): number {
    const failure = this.#failure;
    const counts = failure && failure.term === this.status?.term && performance.now() < failure.until;
    return counts ? failure.at : 0;
  }

  noteFailure(millis = FAILED_MILLIS): void {
    const at = performance.now();
    const until = Math.max(at + millis, this.failedAt && this.#failure!.until);
    this.#failure = { at, until, term: this.status?.term };
  }
}

/** The node for the client's reads and appends. It is the same one for as long as that serves. */
export function home(nodes: Node[], avoided?: Node): Node | undefined {
  const leadsMany = (node: Node) => node.leads && node.status!.members.filter((m) => m.voter).length > FEW_VOTERS;
  const distance = (node: Node) =>
    8 * Number(isSlow(nodes, node)) +
    4 * Number(leadsMany(node)) +
    2 * Number(!node.near) +
    Number(isSparedStreams(nodes, node));
  return best(nodes, FRONT, avoided).sort(
    (a, b) => a.failedAt - b.failedAt || distance(a) - distance(b) || a.lot - b.lot,
  )[0];
}

/** A node for a subscription or a scan. Any in the client's zone, or else any at all, read replicas included. */
export function forStream(nodes: Node[], avoided?: Node): Node | undefined {
  const equals = best(nodes, READY, avoided);
  const others = equals.filter((node) => !node.failedAt && !isSlow(nodes, node) && !isSparedStreams(nodes, node));
  const choice = [others.filter((node) => node.near), others].find((some) => some.length > 0) ?? equals;
  return choice[Math.floor(Math.random() * choice.length)];
}

/** True of the leader while two followers serve. A lone follower is needed for every commit, just as the leader is. */
export function isSparedStreams(nodes: Node[], node: Node): boolean {
  return (
    node.leads &&
    nodes.filter((n) => n !== node && !n.failedAt && !isSlow(nodes, n) && rank(nodes, n) === FRONT).length >= 2
  );
}

/** Whether a voter names it as much slower than the others. Its own status may be the last to arrive. */
function isSlow(nodes: Node[], node: Node): boolean {
  return nodes.some(({ status, serves }) => {
    const named = status?.details?.slowVoters as { id: string }[] | undefined;
    return serves && named?.some(({ id }) => id === node.status?.node);
  });
}

/** Whether an attempt that waits on this node would be better off elsewhere. */
export function isOutranked(nodes: Node[], node: Node, avoided?: Node): boolean {
  return nodes.some((other) => rank(nodes, other, avoided) > rank(nodes, node, avoided));
}

/** The usable nodes of the highest rank, where all ranks from `enough` up count as one. */
function best(nodes: Node[], enough: number, avoided?: Node): Node[] {
  const ranks = nodes.map((node) => Math.min(rank(nodes, node, avoided), enough));
  const top = Math.max(SILENT, ...ranks);
  return nodes.filter((_, index) => ranks[index] === top);
}

/** Higher is better. A node that is cut off may not know yet that its leader is deposed, so the later term wins. */
function rank(nodes: Node[], node: Node, avoided?: Node): number {
  if (!node.usable) return UNUSABLE;
  if (node.silent) return SILENT;
  if (node === avoided) return AVOIDED;
  const { role, leader, term } = node.status!;
  const isBehind = nodes.some(({ status }) => status?.leader && status.term > term);
  return leader && role !== NodeStatus_Role.REPLICA && !isBehind ? FRONT : READY;
}
