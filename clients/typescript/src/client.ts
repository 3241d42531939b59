import { setMaxListeners } from "node:events";
import { parse } from "./addresses.js";
import { balancePages } from "./balances.js";
import { authorities } from "./connection.js";
import { Cluster } from "./cluster.js";
import { Consumers } from "./consumers.js";
import { Deadline } from "./deadline.js";
import { Decision, type Logic, type Outcome } from "./decide.js";
import * as decode from "./decode.js";
import * as encode from "./encode.js";
import { UnavailableError } from "./errors.js";
import type { Facts } from "./facts.js";
import { Store, type Selection } from "./generated/kestrel/v1/store_pb.js";
import type { Lineage } from "./lineage.js";
import type * as model from "./model.js";
import { Pools } from "./pools.js";
import { ask, read, type Convert } from "./read.js";
import { scan, subscribe } from "./stream.js";
import { abandon, append } from "./write.js";

export interface KestrelOptions {
  /** How long each call keeps trying, in milliseconds. The default is 10,000. */
  timeout?: number;
  /**
   * `true` trusts Node's own authorities. `ca` is the content of the cluster's ca.pem.
   *
   * This is for nodes that have --tls, and gains encryption and proof of who answers; that gain has no figure. Off
   * because nodes have no TLS by default. With tokens it took, with Java's client, 13% more processor time: see "The
   * cost of TLS" in journal/earlier-runs.md. The design is in journal/security.md.
   */
  tls?: boolean | { ca: string | Uint8Array };
  /**
   * A function is asked for each request, so that a token can be replaced without a restart.
   *
   * This is for nodes that have --tokens, which serve nobody without one. Off because nodes have none by default. Its
   * cost was measured only together with that of TLS. See journal/security.md.
   */
  token?: string | (() => string);
  /**
   * The history to begin in. Without it, the first one that the client meets is pinned.
   *
   * This makes a restore or an accepted loss show also if it happened while the application was down; that gain has no
   * figure. Off because a new application knows no id yet. Give it to stop after any loss. No journal entry
   * covers the option; journal/histories.md says why a history changes.
   */
  history?: string;
  /**
   * Where this application runs, as the nodes' `--zone` names it. Voters and read replicas there come first.
   *
   * This saves each call one round trip between zones. Off because a client cannot tell where it runs. Give it if the
   * application's servers are spread over the zones about as the voters are. See journal/zones.md.
   */
  zone?: string;
}

const CALL = ["timeout", "signal"] as const;
const COUNT = [...CALL, "consistency", "history", "after", "before", "since", "until"] as const;
const READ = [...COUNT, "backwards", "limit"] as const;

/**
 * A client of one cluster. One is enough for a process. It connects when it is first used.
 *
 * A write resolves with its answer, whatever that is, so look at its `kind`. A read that fails rejects.
 */
export class Kestrel {
  /** Durable consumers, whose work several processes share. */
  readonly consumers: Consumers;
  /** The lists of tags that appends pick from. */
  readonly pools: Pools;
  readonly #cluster: Cluster;
  readonly #timeout: number;
  readonly #closing = new AbortController();

  /**
   * @param addresses the gRPC `host:port` of any node. Give several if that one may be down at the start. A list that
   * names its cluster, as `ID@host:port,host:port`, never leads to another.
   */
  constructor(addresses: string | readonly string[], options: KestrelOptions = {}) {
    encode.checkFields("options", options, ["timeout", "tls", "token", "history", "zone"]);
    const { timeout = 10_000, tls = false, token, history, zone } = options;
    if (zone !== undefined && (typeof zone !== "string" || !/^[A-Za-z0-9][\w.-]{0,62}$/.test(zone)))
      throw new TypeError(`a zone's name is up to 63 letters, digits, dots, dashes and underscores, not '${zone}'`);
    const seeds = parse(encode.listOf(addresses));
    if (token !== undefined && !tls) throw new TypeError("the token would cross the network in the clear; set tls");
    const ca = typeof tls === "object" ? authorities(encode.checkFields("tls", tls, ["ca"]).ca) : null;
    const supplier = typeof token === "string" ? () => token : token;
    this.#cluster = new Cluster(seeds, tls ? { ca } : undefined, supplier, history?.toLowerCase(), zone);
    this.#timeout = timeout;
    this.consumers = new Consumers(this.#cluster, timeout, this.#closing.signal);
    this.pools = new Pools(this.#cluster, timeout, this.#closing.signal);
    setMaxListeners(0, this.#closing.signal);
  }

  /** The pinned history. A vouch changes it. */
  get history(): string | undefined {
    return this.#cluster.pin.history;
  }

  /** Store it with a cursor. It proves that a vouch has kept even the last commits. */
  get lastSeenTerm(): number {
    return Number(this.#cluster.pin.term);
  }

  /** The furthest position that this client has written or read. */
  get lastSeen(): number {
    return Number(this.#cluster.pin.lastSeen);
  }

  /** Its cursor. Another process can read `{ atLeast }` that. */
  get lastSeenCursor(): number {
    return this.#cursors.of(this.#cluster.pin.lastSeen);
  }

  /** Appends the events together or not at all, and resends them with the same key until the answer is final. */
  async append(
    events: model.NewEvent | readonly model.NewEvent[],
    options: model.AppendOptions = {},
  ): Promise<model.AppendResult> {
    encode.checkFields("options", options, [
      ...CALL,
      "condition",
      "limits",
      "notAfter",
      "followUp",
      "pick",
      "ack",
      "key",
      "history",
    ]);
    const { condition = [], limits, key = encode.newKey() } = options;
    const request = {
      key: encode.key(key),
      events: encode.listOf(events).map(encode.event),
      condition: encode.listOf(condition).map(encode.clause),
      limits: encode.limits(limits),
      ack: encode.ack(options.ack),
      notAfterMillis: encode.time("notAfter", options.notAfter),
      followUp: encode.followUp(options.followUp),
      pick: encode.pick(options.pick),
    };
    const named = options.history?.toLowerCase();
    return append(this.#cluster, request, this.#deadline(options), (lineage) => ({
      ...request,
      condition: request.condition.map((each) => ({ ...each, after: lineage.positionOf("after", each.after, named) })),
    }));
  }

  /**
   * Reads the facts, runs the logic, and appends its events on the condition that the facts still hold. After a conflict
   * it starts again. With a `key`, the decision has one outcome wherever it is repeated, and a "no" closes that key.
   */
  async decide<F extends Facts, const R = never>(
    facts: F,
    logic: Logic<F, R>,
    options: model.CallOptions & { key?: string; ack?: model.Receipt } = {},
  ): Promise<Outcome<R>> {
    encode.checkFields("options", options, [...CALL, "key", "ack"]);
    return new Decision(
      this.#cluster,
      facts,
      logic,
      options.key,
      encode.ack(options.ack),
      this.#deadline(options),
    ).run();
  }

  /** Closes a key, which cancels an append whose answer was `unknown`, or reports that it has committed. */
  async abandon(key: string, options: model.CallOptions = {}): Promise<model.AbandonResult> {
    encode.checkFields("options", options, CALL);
    return abandon(this.#cluster, encode.key(key), this.#deadline(options));
  }

  async lookUp(key: string, options: model.ConsistencyOptions = {}): Promise<model.KeyState> {
    encode.checkFields("options", options, [...CALL, "consistency", "history"]);
    const [checked, atLeast] = [encode.key(key), this.#atLeast(options)];
    const { committed, declined } = await ask(
      this.#cluster,
      Store.method.lookUp,
      (lineage) => ({ key: checked, atLeast: atLeast(lineage) }),
      this.#deadline(options),
    );
    if (committed) return decode.committed(key, committed, this.#cursors);
    return declined ? decode.declined(key, declined, this.#cursors) : { kind: "open", key };
  }

  /** Every match, as of one head. For more than fits in memory, use `scan`. */
  async read(query: model.Query, options: model.ReadOptions = {}): Promise<model.ReadResult> {
    const selection = encode.selection(query, encode.checkFields("options", options, READ));
    const { head, matches } = await this.#read(selection, options);
    return {
      events: decode.events(matches[0]!.events, this.#cursors),
      ...decode.asOf(head, this.#cursors),
      truncated: matches[0]!.truncated,
    };
  }

  async count(
    query: model.Query,
    options: model.CountOptions = {},
  ): Promise<{ count: number; head: number; cursor: number }> {
    const selection = encode.counting(encode.selection(query, encode.checkFields("options", options, COUNT)));
    const { head, matches } = await this.#read(selection, options);
    return { count: Number(matches[0]!.count), ...decode.asOf(head, this.#cursors) };
  }

  /** The sum of the amounts that the matches give the query's one tag. It may be too large for a number. */
  async sum(
    query: model.Query,
    options: model.CountOptions = {},
  ): Promise<{ sum: bigint; head: number; cursor: number }> {
    const selection = encode.summing(encode.selection(query, encode.checkFields("options", options, COUNT)));
    const { head, matches } = await this.#read(selection, options);
    return { sum: BigInt(matches[0]!.sum), ...decode.asOf(head, this.#cursors) };
  }

  /** A read of any length, as of one head, fetched as it is iterated. The timeout bounds the wait for each page. */
  async *scan(query: model.Query, options: model.ReadOptions = {}): AsyncGenerator<model.StoredEvent, void> {
    const selection = encode.selection(query, encode.checkFields("options", options, READ));
    for await (const page of scan(this.#cluster, this.#converted(selection, options), () => this.#deadline(options))) {
      for (const event of decode.events(page, this.#cursors)) {
        options.signal?.throwIfAborted();
        yield event;
      }
    }
  }

  /** Every tag under a prefix whose balance under the rule is not zero, as of one head. */
  async balances(rule: string, options: model.BalanceOptions = {}): Promise<model.Balances> {
    const pages: model.Balances[] = [];
    for await (const page of this.balancePages(rule, options)) pages.push(page);
    return { ...pages[0]!, balances: pages.flatMap((page) => page.balances) };
  }

  /** The same, for more than fit in memory. There is at least one page. The timeout bounds the wait for each. */
  async *balancePages(rule: string, options: model.BalanceOptions = {}): AsyncGenerator<model.Balances, void> {
    encode.checkFields("options", options, [...CALL, "consistency", "history", "prefix", "types"]);
    const query = encode.balanceQuery(rule, options);
    yield* balancePages(this.#cluster, query, this.#atLeast(options), () => this.#deadline(options));
  }

  /**
   * History and then live events, in order, with no gap and no duplicate, from whichever node is up. It ends when you
   * leave the loop or close the client. It throws if it cannot begin; after that it outlasts any outage.
   */
  async *subscribe(query: model.Query, options: model.SubscribeOptions = {}): AsyncGenerator<model.StoredEvent, void> {
    for await (const { events } of this.subscribeInBatches(query, options)) {
      for (const event of events) {
        options.signal?.throwIfAborted();
        yield event;
      }
    }
  }

  /** Like `subscribe`, for a view that commits many events at once, or that stores its progress when nothing matches. */
  async *subscribeInBatches(
    query: model.Query,
    options: model.SubscribeOptions = {},
  ): AsyncGenerator<model.Batch, void> {
    encode.checkFields("options", options, ["after", "since", "history", "term", "signal", "onRetry"]);
    const { after = 0, signal, onRetry } = options;
    const matching = encode.query(query);
    const start = encode.wholeNumber("after", after);
    const since = encode.time("since", options.since) ?? 0n;
    const history = options.history?.toLowerCase();
    const term = encode.wholeNumber("term", options.term ?? 0);
    const deadline = () => this.#deadline({ signal });
    const deliveries = subscribe(this.#cluster, matching, start, since, history, term, deadline, onRetry);
    try {
      for await (const { events, through } of deliveries) {
        yield {
          events: decode.events(events, this.#cursors),
          through: Number(through),
          cursor: this.#cursors.of(through),
        };
      }
    } catch (error) {
      if (!this.#closing.signal.aborted || error !== this.#closing.signal.reason) throw error;
    }
  }

  /** Ends subscriptions, and ends calls as if their time had run out. */
  close(): void {
    this.#closing.abort(new UnavailableError("the client is closed"));
    this.#cluster.close();
  }

  get #cursors() {
    return this.#cluster.pin.cursors;
  }

  #read(given: Selection, options: model.ConsistencyOptions) {
    const convert = this.#converted(given, options);
    const request = (lineage: Lineage) => {
      const { selection, atLeast } = convert(lineage);
      return { selections: [selection], atLeast };
    };
    return read(this.#cluster, request, this.#deadline(options));
  }

  #converted(given: Selection, options: model.ConsistencyOptions) {
    const [named, atLeast] = [options.history?.toLowerCase(), this.#atLeast(options)];
    return (lineage: Lineage) => ({ selection: lineage.selection(given, named), atLeast: atLeast(lineage) });
  }

  #deadline({ timeout = this.#timeout, signal }: model.CallOptions): Deadline {
    return new Deadline(timeout, signal, this.#closing.signal);
  }

  /** Undefined asks for a fresh read. */
  #atLeast({ consistency = "fresh", history }: model.ConsistencyOptions): Convert<bigint | undefined> {
    if (consistency === "fresh") return () => undefined;
    const given = consistency === "any" ? 0n : encode.wholeNumber("consistency.atLeast", consistency.atLeast);
    return (lineage) => lineage.positionOf("atLeast", given, history?.toLowerCase());
  }
}
