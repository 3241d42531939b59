import { Metadata } from "@grpc/grpc-js";
import { isIP } from "node:net";
import { setMaxListeners } from "node:events";
import { isOf, mayBeAway, type AddressList } from "./addresses.js";
import { Connection, explain, type Tls } from "./connection.js";
import type { Deadline } from "./deadline.js";
import { Discovery } from "./discovery.js";
import { InvalidError } from "./errors.js";
import { Admin, NodeStatus_Role, type NodeStatus } from "./generated/kestrel/v1/admin_pb.js";
import { Node, type home } from "./homes.js";
import { accepts, hostsOf, split } from "./hosts.js";
import { hasParent } from "./cursors.js";
import { Pin } from "./pin.js";

/**
 * While all is well, statuses are refreshed this often, and only by calls. An idle client sends nothing. The voters
 * name a slow one in three seconds, and it must be left in five.
 */
const REFRESH_MILLIS = 1_500;
/** After so long without a status, the client has been idle. */
const IDLE_MILLIS = 4_000;
const URGENT_REFRESH_MILLIS = 50;
const STATUS_TIMEOUT_MILLIS = 5_000;
const LOOK_UP_MILLIS = 1_000;
/** Long enough for the client's own voters to answer, beside a stray address of another cluster. */
const SUPPLANTED_MILLIS = 3_000;

/** What the client knows of the cluster: its nodes and their statuses. */
export class Cluster {
  readonly pin: Pin;

  readonly #nodes = new Map<string, Node>();
  /** Until the cluster is found, no node is used. */
  #discovery?: Discovery;
  #wrongAddresses?: InvalidError;
  /** Why the addresses that give no answer hold up the search. */
  #doubt?: string;
  /** As a node of the client's history last listed them. */
  #voters: readonly string[] = [];
  #closed = false;
  readonly #closing = new AbortController();
  /** Since when a ready node has had another history, while no node of this client's has had a leader. */
  #supplanted?: { denial: InvalidError; since: number; confirmed: number };

  constructor(
    private readonly seeds: AddressList,
    private readonly tls: Tls | undefined,
    private readonly token: (() => string) | undefined,
    history: string | undefined,
    private readonly zone: string | undefined,
  ) {
    this.pin = new Pin(history);
    setMaxListeners(0, this.#closing.signal);
    // A history names its cluster too, and goes with every call.
    if (seeds.cluster || !history) this.#discovery = new Discovery(seeds, history);
    seeds.addresses.forEach((address) => this.#add(address));
  }

  get nodes(): Node[] {
    return [...this.#nodes.values()];
  }

  /** A node is usable only once the history is pinned, so every call but Status carries it. */
  headers(pinned = true): Metadata {
    const headers = new Metadata();
    if (pinned) headers.set("kestrel-history", this.pin.history!);
    if (this.token) {
      const token = this.token().trim();
      // gRPC's own complaint would quote the secret.
      if (!/^[ -~]*$/.test(token)) throw new TypeError("the token holds characters that a header cannot");
      headers.set("authorization", `Bearer ${token}`);
    }
    return headers;
  }

  /**
   * Waits until `pick` finds a usable node. Undefined once the deadline passes.
   * @throws InvalidError if the only nodes that answer turn the token away, or have another history
   */
  async choose(deadline: Deadline, pick: typeof home, avoided?: Node): Promise<Node | undefined> {
    const began = performance.now();
    for (let waits = 0; !deadline.passed; waits++) {
      if (this.#discovery) this.#review();
      this.throwIfSupplanted();
      const node = this.#discovery ? undefined : pick(this.nodes, avoided);
      if (!node) this.#throwIfDenied(began);
      this.refresh(!node?.status?.leader);
      if (node) return node;
      deadline.reason = this.#doubt ?? this.nodes.map(({ address, problem }) => `${address}: ${problem}`).join("; ");
      await deadline.backOff(waits);
    }
    return undefined;
  }

  /** After a restore, a node of the old history may go on answering, but it will never have a leader again. */
  throwIfSupplanted(): void {
    for (const { heard, denial } of this.#nodes.values()) {
      // The client's own cluster has gone on, and the client may not follow.
      if (heard && denial && isOf(this.pin.history!, heard)) throw denial;
    }
    const found = this.#supplanted;
    if (!found || found.confirmed - found.since < SUPPLANTED_MILLIS) return;
    if (performance.now() - found.confirmed < IDLE_MILLIS) {
      this.refresh(true);
      throw found.denial;
    }
    this.#supplanted = undefined;
  }

  /** The node has turned the client's history away. Its next status tells whether to follow it, pass it over or stop. */
  suspect(node: Node): void {
    node.heard = node.status = undefined;
    node.problem = "it has another history";
  }

  /** A call got no final answer from this node. Later ones go elsewhere for a while, if there is a node as good. */
  failed(node: Node): void {
    node.noteFailure();
    this.refresh(true);
  }

  /** For a node whose usual status may be waiting behind a large message. */
  async stillServes(node: Node, timeout: number): Promise<boolean> {
    try {
      const status = await node.connection.aside.unary(Admin.method.status, {}, this.headers(false), timeout).reply;
      return status.ready && status.leader !== "";
    } catch {
      return false;
    }
  }

  /** Whether some usable node has more of the log than this. */
  isAhead(position: bigint, of: Node): boolean {
    return this.nodes.some(
      (node) => node !== of && node.serves && (node.status!.head > position || this.pin.lastSeen > position),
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
    this.#closing.abort();
    for (const node of this.#nodes.values()) this.#remove(node);
  }

  /** An older denial may be of an older token, and a node that has yet to answer may accept this one. */
  #throwIfDenied(since: number): void {
    const nodes = this.nodes;
    if (nodes.some((node) => node.status || node.seeksHosts || (node.cancelAsking && !node.silent))) return;
    const fresh = nodes.filter((node) => !node.cancelAsking && node.askedAt >= since);
    const believed = fresh.find((node) => node.denial && !(node.heard && this.#mayBeAway()));
    const denial = believed?.denial ?? (fresh.length > 0 && this.#wrongAddresses);
    if (denial) throw denial;
  }

  async #ask(node: Node): Promise<void> {
    node.askedAt = performance.now();
    if (this.#discovery && !this.seeds.cluster) void this.#addHosts(node);
    try {
      const call = node.connection.unary(Admin.method.status, {}, this.headers(false), STATUS_TIMEOUT_MILLIS);
      node.cancelAsking = call.cancel;
      node.heard = await call.reply;
      // Until it has learnt its ancestors, its cursors would be taken for positions.
      if (node.heard.ancestors.length === 0 && hasParent(node.heard.history)) node.heard.ready = false;
      node.timedOut = false;
      node.denial = undefined;
    } catch (error) {
      const { message, invalid } = explain(error);
      node.heard = node.status = undefined;
      node.denial = invalid;
      node.problem = message;
      node.timedOut ||= performance.now() - node.askedAt > STATUS_TIMEOUT_MILLIS / 2;
      if (message.includes("ECONNREFUSED")) node.timedOut = false;
    } finally {
      node.cancelAsking = undefined;
      node.untried = false;
      if (!this.#closed) this.#review();
      if (!node.status?.ready && this.#nodes.get(node.address) === node) {
        const awaitsOthers = node.heard?.ready && this.#discovery && !this.#wrongAddresses;
        if (!awaitsOthers) node.connection.redial();
        void this.#addHosts(node);
      } else if (!this.#discovery) this.#keepHosts(node, []);
    }
  }

  /**
   * A connection to a name reaches only one of its hosts. So each is a node of its own while the cluster is being found,
   * and whenever the name does not lead to a ready node of it.
   */
  async #addHosts(name: Node): Promise<void> {
    const { name: host, ip } = split(name.address);
    if (isIP(ip ?? host) || name.seeksHosts || performance.now() - name.hostsSoughtAt < LOOK_UP_MILLIS) return;
    name.seeksHosts = true;
    const hosts = await hostsOf(name.address);
    this.#keepHosts(name, hosts);
    const add = async (host: string) => {
      if (!(await accepts(host, this.#closing.signal)) || this.#nodes.get(name.address) !== name) return;
      this.#add(host);
      this.refresh(false);
    };
    await Promise.allSettled(hosts.filter((host) => !this.#nodes.has(host)).map(add));
    name.seeksHosts = false;
    name.hostsSoughtAt = performance.now();
  }

  #keepHosts(name: Node, kept: readonly string[]): void {
    for (const node of this.#nodes.values()) {
      const { address, ip } = split(node.address);
      if (ip && address === name.address && !kept.includes(node.address)) this.#remove(node);
    }
  }

  #noteIfSupplanted(): void {
    const nodes = this.nodes;
    const denial = nodes.find((node) => node.denial?.code === "OTHER_HISTORY" && !this.#isStray(node))?.denial;
    const led = nodes.some(({ status }) => status?.ready && (status.leader || status.role === NodeStatus_Role.LEADER));
    const now = performance.now();
    // What was found before the client fell idle says nothing of the time between.
    const earlier = this.#supplanted && now - this.#supplanted.confirmed < IDLE_MILLIS ? this.#supplanted : undefined;
    this.#supplanted =
      denial && !led && !this.#mayBeAway() ? { denial, since: earlier?.since ?? now, confirmed: now } : undefined;
  }

  /**
   * Beside an address of another cluster the client's own voters are still there, though they may have no leader. A
   * restore may leave one behind too, so it takes a majority of them to outweigh one of their own addresses.
   */
  #isStray(foreign: Node): boolean {
    const votersOf = (status: NodeStatus) => status.members.filter((member) => member.voter);
    const own = this.nodes
      .flatMap(({ status }) => status ?? [])
      .filter((status) => votersOf(status).some(({ id }) => id === status.node));
    const count = new Set(own.map(({ node }) => node)).size;
    return own
      .map(votersOf)
      .some(
        (voters) =>
          count > voters.length / 2 || voters.every((voter) => voter.grpcAddress !== split(foreign.address).address),
      );
  }

  /** Whether its own voters may only be paused or restarting, since no other cluster has most of their addresses. */
  #mayBeAway(): boolean {
    const heard = this.nodes.flatMap(({ address, heard }) => (heard ? [[split(address).address, heard] as const] : []));
    const strangers = new Map(heard.filter(([, status]) => !isOf(this.pin.history!, status)));
    if (this.#voters.length > 0) return mayBeAway(this.#voters, strangers);
    // Before it has heard its cluster, only a rehearsal is a sign that this still runs.
    const rehearses = [...strangers.values()].some(({ ancestors }) => ancestors.some((each) => !each.sameCluster));
    return rehearses && mayBeAway(this.seeds.addresses, strangers, this.seeds.addresses);
  }

  /** Any status may change the client's history, and with it what every other one means. */
  #review(): void {
    const nodes = this.nodes;
    const heard = new Map(nodes.flatMap((node) => (node.heard ? [[node.address, node.heard] as const] : [])));
    let own: NodeStatus[] = [];
    if (this.#discovery) {
      const unheard = nodes.some(
        ({ address, untried, seeksHosts }) =>
          (untried || seeksHosts) && this.seeds.addresses.includes(split(address).address),
      );
      const silent = nodes.filter((node) => node.untried || node.timedOut).map((node) => node.address);
      const found = this.#discovery.judge(heard, unheard, silent);
      this.#doubt = found.doubt;
      this.#wrongAddresses = found.denial;
      own = found.own;
      if (found.ready) {
        this.pin.follow(found.ready);
        this.#discovery = undefined;
      }
    }
    if (!this.#discovery) {
      heard.forEach((status) => this.pin.follow(status));
      own = [...heard.values()].filter((status) => status.history === this.pin.history);
    }
    for (const node of nodes) {
      if (node.heard) this.#classify(node, node.heard, own.includes(node.heard));
    }
    if (!this.#discovery) this.#noteIfSupplanted();
  }

  #classify(node: Node, status: NodeStatus, isOwn: boolean): void {
    const isNews = isOwn && node.status !== status;
    node.status = isOwn ? status : undefined;
    node.denial = undefined;
    node.problem = status.ready ? "the connection was lost" : `not ready: ${status.waitingFor}`;
    if (isNews) this.#learnMembers(node, status);
    if (isOwn || !status.ready) return;
    if (this.#discovery) {
      node.problem = "not known to be of the cluster that is meant";
      return;
    }
    node.problem = `the cluster has history ${status.history}, but this client is pinned to ${this.pin.history}`;
    // One that has yet to hear of a vouch is only behind.
    if (!this.pin.hasLeft(status.history)) node.denial = new InvalidError("OTHER_HISTORY", "history", node.problem);
  }

  #learnMembers(node: Node, status: NodeStatus): void {
    const members = status.members.map((member) => member.grpcAddress);
    members.filter((address) => address !== "").forEach((address) => this.#add(address));
    const voters = status.members.filter((member) => member.voter && member.grpcAddress);
    if (status.ready) this.#voters = voters.map((voter) => voter.grpcAddress);
    if (node.leads && !members.includes("")) {
      for (const other of this.#nodes.values()) {
        const isListed = [...members, ...this.seeds.addresses].includes(split(other.address).address);
        if (other.heard?.history !== status.history && !isListed) this.#remove(other);
      }
    }
    this.refresh(false);
  }

  #add(address: string): void {
    if (!this.#nodes.has(address))
      this.#nodes.set(address, new Node(address, new Connection(address, this.tls), this.zone));
  }

  #remove(node: Node): void {
    this.#nodes.delete(node.address);
    node.heard = node.status = undefined;
    node.cancelAsking?.();
    node.connection.close();
    this.#keepHosts(node, []);
  }
}
