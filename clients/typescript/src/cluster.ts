import { Metadata, type ChannelCredentials } from "@grpc/grpc-js";
import { Connection, explain } from "./connection.js";
import type { Deadline } from "./deadline.js";
import { InvalidError } from "./errors.js";
import { Admin, NodeStatus_Role, type NodeStatus } from "./generated/kestrel/v1/admin_pb.js";

/** While all is well, statuses are refreshed this often, and only by calls. An idle client sends nothing. */
const REFRESH_MILLIS = 2_000;
const URGENT_REFRESH_MILLIS = 50;
const STATUS_TIMEOUT_MILLIS = 5_000;
/** A node that has owed its status for this long is used only if there is no other. */
const SILENT_MILLIS = 750;
/** Long enough for the client's own voters to answer, beside a stray address of another cluster. */
const SUPPLANTED_MILLIS = 3_000;

const UNUSABLE = 0;
const LAST_RESORT = 1;
const READY = 2;
const LEADER = 3;

export class Node {
  /** Its latest status, unless that was of another history or the latest request for it failed. */
  status?: NodeStatus;
  /** Set if its latest answer turned the token away, or came from another history. */
  denial?: InvalidError;
  problem = "no answer";
  askedAt = -Infinity;
  cancelAsking?: () => void;

  constructor(
    readonly address: string,
    readonly connection: Connection,
  ) {}

  get silent(): boolean {
    return this.cancelAsking !== undefined && performance.now() - this.askedAt > SILENT_MILLIS;
  }

  /** Higher is better. A deposed leader may not know it yet, so the later term wins. */
  rank(avoided?: Node): number {
    if (!this.status?.ready || !this.connection.connected) return UNUSABLE;
    if (this.silent) return LAST_RESORT;
    if (this === avoided) return LAST_RESORT + 0.5;
    return this.status.role === NodeStatus_Role.LEADER ? LEADER + Number(this.status.term) : READY;
  }
}

/** What the client knows of the cluster: its nodes, its leader, its history and how far its log reaches. */
export class Cluster {
  /** The furthest position that this client has written or read. */
  lastSeen = 0n;

  readonly #nodes = new Map<string, Node>();
  #closed = false;
  /** Since when a ready node has had another history, while no node of this client's has had a leader. */
  #supplanted?: { denial: InvalidError; since: number; confirmed: number };

  constructor(
    private readonly seeds: readonly string[],
    private readonly credentials: ChannelCredentials,
    private readonly token: (() => string) | undefined,
    public history: string | undefined,
  ) {
    seeds.forEach((address) => this.#add(address));
  }

  see(position: bigint): void {
    if (position > this.lastSeen) this.lastSeen = position;
  }

  /** A node is usable only once the history is pinned, so every call but Status carries it. */
  headers(pinned = true): Metadata {
    const headers = new Metadata();
    if (pinned) headers.set("kestrel-history", this.history!);
    if (this.token) {
      const token = this.token().trim();
      // gRPC's own complaint would quote the secret.
      if (!/^[ -~]*$/.test(token)) throw new TypeError("the token holds characters that a header cannot");
      headers.set("authorization", `Bearer ${token}`);
    }
    return headers;
  }

  /**
   * Waits for a usable node, and gives the leader if `wantsLeader` and one is known. Undefined once the deadline passes.
   * @throws InvalidError if the only nodes that answer turn the token away, or have another history
   */
  async choose(deadline: Deadline, wantsLeader: boolean, avoided?: Node): Promise<Node | undefined> {
    const began = performance.now();
    for (let waits = 0; !deadline.passed; waits++) {
      this.throwIfSupplanted();
      const node = this.#best(wantsLeader, avoided);
      if (!node) this.#throwIfDenied(began);
      this.refresh(!node || (wantsLeader && node.rank() < LEADER));
      if (node) return node;
      deadline.reason = [...this.#nodes.values()].map(({ address, problem }) => `${address}: ${problem}`).join("; ");
      await deadline.backOff(waits);
    }
    return undefined;
  }

  /** After a restore, a node of the old history may go on answering, but it will never have a leader again. */
  throwIfSupplanted(): void {
    const found = this.#supplanted;
    if (!found || found.confirmed - found.since < SUPPLANTED_MILLIS) return;
    if (performance.now() - found.confirmed < 2 * REFRESH_MILLIS) {
      this.refresh(true);
      throw found.denial;
    }
    this.#supplanted = undefined;
  }

  /** Whether an attempt that waits on this node would be better off elsewhere. */
  isOutranked(node: Node, avoided?: Node): boolean {
    return (this.#best(true, avoided)?.rank(avoided) ?? UNUSABLE) > node.rank(avoided);
  }

  /** Whether some usable node has more of the log than this. */
  isAhead(position: bigint, of: Node): boolean {
    return [...this.#nodes.values()].some(
      (node) => node !== of && node.rank() >= READY && (node.status!.head > position || this.lastSeen > position),
    );
  }

  /** Asks each node for its status, unless it was asked lately. It does not wait for the answers. */
  refresh(urgent: boolean): void {
    const due = performance.now() - (urgent ? URGENT_REFRESH_MILLIS : REFRESH_MILLIS);
    for (const node of this.#nodes.values()) {
      if (!this.#closed && !node.cancelAsking && node.askedAt <= due) void this.#ask(node);
    }
  }

  close(): void {
    this.#closed = true;
    for (const node of this.#nodes.values()) this.#remove(node);
  }

  /** Equals are drawn at random, which spreads subscriptions over the nodes. */
  #best(wantsLeader: boolean, avoided?: Node): Node | undefined {
    const nodes = [...this.#nodes.values()];
    const ranks = nodes.map((node) => Math.min(node.rank(avoided), wantsLeader ? Infinity : READY));
    const top = Math.max(LAST_RESORT, ...ranks);
    const best = nodes.filter((_, index) => ranks[index] === top);
    return best[Math.floor(Math.random() * best.length)];
  }

  /** An older denial may be of an older token, and a node that has yet to answer may accept this one. */
  #throwIfDenied(since: number): void {
    const nodes = [...this.#nodes.values()];
    if (nodes.some((node) => node.status || (node.cancelAsking && !node.silent))) return;
    const denial = nodes.find((node) => node.denial && !node.cancelAsking && node.askedAt >= since)?.denial;
    if (denial) throw denial;
  }

  async #ask(node: Node): Promise<void> {
    node.askedAt = performance.now();
    try {
      const call = node.connection.unary(Admin.method.status, {}, this.headers(false), STATUS_TIMEOUT_MILLIS);
      node.cancelAsking = call.cancel;
      this.#learn(node, await call.reply);
    } catch (error) {
      const { message, invalid } = explain(error);
      node.status = undefined;
      node.denial = invalid;
      node.problem = message;
    } finally {
      node.cancelAsking = undefined;
      this.#noteIfSupplanted();
    }
  }

  #noteIfSupplanted(): void {
    const nodes = [...this.#nodes.values()];
    const denial = nodes.find((node) => node.denial?.code === "OTHER_HISTORY" && !this.#isStray(node))?.denial;
    const led = nodes.some(({ status }) => status?.ready && (status.leader || status.role === NodeStatus_Role.LEADER));
    const now = performance.now();
    // What was found before the client fell idle says nothing of the time between.
    const earlier =
      this.#supplanted && now - this.#supplanted.confirmed < 2 * REFRESH_MILLIS ? this.#supplanted : undefined;
    this.#supplanted = denial && !led ? { denial, since: earlier?.since ?? now, confirmed: now } : undefined;
  }

  /**
   * Beside an address of another cluster the client's own voters are still there, though they may have no leader. A
   * restore may leave one behind too, so it takes a majority of them to outweigh one of their own addresses.
   */
  #isStray(foreign: Node): boolean {
    const votersOf = (status: NodeStatus) => status.members.filter((member) => member.voter);
    const own = [...this.#nodes.values()]
      .flatMap(({ status }) => status ?? [])
      .filter((status) => votersOf(status).some(({ id }) => id === status.node));
    const count = new Set(own.map(({ node }) => node)).size;
    return own
      .map(votersOf)
      .some((voters) => count > voters.length / 2 || voters.every((voter) => voter.grpcAddress !== foreign.address));
  }

  #learn(node: Node, status: NodeStatus): void {
    // A node that is not ready may have an old disk, so its word pins nothing.
    if (status.ready && status.history) this.history ??= status.history;
    const foreign = this.history !== undefined && status.history !== this.history;
    node.status = foreign ? undefined : status;
    node.denial = undefined;
    node.problem = status.ready ? "the connection was lost" : `not ready: ${status.waitingFor}`;
    if (foreign && status.ready) {
      node.problem = `the cluster has history ${status.history}, but this client is pinned to ${this.history}`;
      node.denial = new InvalidError("OTHER_HISTORY", "history", node.problem);
    }
    if (foreign || this.#closed) return;

    const members = status.members.map((member) => member.grpcAddress);
    members.filter((address) => address !== "").forEach((address) => this.#add(address));
    if (node.rank() >= LEADER && !members.includes("")) {
      for (const other of this.#nodes.values()) {
        if (!other.status && ![...members, ...this.seeds].includes(other.address)) this.#remove(other);
      }
    }
    this.refresh(false);
  }

  #add(address: string): void {
    if (!this.#nodes.has(address))
      this.#nodes.set(address, new Node(address, new Connection(address, this.credentials)));
  }

  #remove(node: Node): void {
    this.#nodes.delete(node.address);
    node.status = undefined;
    node.cancelAsking?.();
    node.connection.close();
  }
}
