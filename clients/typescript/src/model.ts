/** An event to append. */
export interface NewEvent {
  type: string;
  tags?: readonly string[];
  /** Bytes are stored as they are, a string as UTF-8, and anything else as JSON. */
  data?: unknown;
  /** A UUID. */
  id?: string;
  metadata?: Readonly<Record<string, string>>;
  /** For some of its tags, a whole number that limits, rules and reads can sum. */
  amounts?: Readonly<Record<string, number | bigint>>;
  /** In an append with a `pick`, or its follow-up: the event is repeated for each picked tag, with that tag added. */
  perPicked?: boolean;
}

/** A committed event. */
export interface StoredEvent {
  position: number;
  /** Store and send this number, and not the position. No restore or vouch gives it to another event. */
  cursor: number;
  timestamp: Date;
  type: string;
  tags: string[];
  data: Uint8Array;
  id?: string;
  metadata: Record<string, string>;
  amounts: Record<string, number>;
  /** The name of the token that appended it, if there was one. */
  writer?: string;
  /** No later event of its append matches the query that found it. */
  readonly lastOfAppend: boolean;
  /** The data as UTF-8. */
  text(): string;
  /** The data as JSON. Nothing checks that it is a `T`. */
  json<T = unknown>(): T;
}

/** Matches an event of any of these types, if some are listed, that carries all of these tags. */
export interface QueryItem {
  types?: readonly string[];
  tags?: readonly string[];
}

/** One item, or several of which any may match. An empty list matches everything. */
export type Query = QueryItem | readonly QueryItem[];

/** Holds when at most `tolerate` events matching `query` lie after the cursor `after`. Both default to 0. */
export interface Clause {
  query: Query;
  after?: number;
  tolerate?: number;
}

/** Keeps a balance between zero and `atMost`: the events that match `taken`, less those that match `returned`. */
export interface Limit {
  taken: Query;
  returned?: Query;
  atMost: number;
  /** Adds up the events' amounts in place of counting them. Both queries must then name one and the same tag. */
  sum?: boolean;
}

/** Events that the store appends by itself, once `afterMillis` have passed since the append that carries them. */
export interface FollowUp {
  afterMillis: number;
  events: NewEvent | readonly NewEvent[];
  /** They are dropped if an event after that append matches this. */
  unless?: Query;
}

/** Rows of tags, best first. Tags that follow each other are neighbours. */
export interface Pool {
  name: string;
  /** The rule that says when a tag is taken. */
  rule: string;
  rows: readonly (readonly string[])[];
}

/** Asks for the first `count` free neighbours in one row of these pools, by pool, row and place in the row. */
export interface PoolPick {
  pools: readonly string[];
  count: number;
}

export type PoolProblem =
  "unknown_pool" | "rows_too_short" | "rule_not_in_force" | "tag_not_covered" | "events_not_counted" | "other";

/** Synced to disk on a majority. After a resend, even a call's own commit may be marked `duplicate`. */
export interface Committed {
  kind: "committed";
  key: string;
  first: number;
  last: number;
  /** Of `last`. */
  cursor: number;
  duplicate: boolean;
  /** In the answer to an append with a `pick`, in the order of their row. */
  picked?: string[];
}

/** The event at `position` breaks this clause, counted from 0. No copy of this request can ever commit. */
export interface Conflict {
  kind: "conflict";
  key: string;
  clause: number;
  position: number;
  cursor: number;
}

/** A limit, a rule, a pick, a deadline or `abandon` has closed the key. Trying again takes a new one. `staleReceipt` leaves it open. */
export type Declined = {
  kind: "declined";
  key: string;
  tag: string;
  /** A `bigint` only if it is too large for a number, as is `atMost`. */
  balance: number | bigint;
  /** Infinity for a rule with no upper bound. */
  atMost: number | bigint;
  position: number;
  cursor: number;
  duplicate: boolean;
} & (
  | { by: "limit"; limit: number }
  | { by: "rule"; rule: string }
  | { by: "missingAmount"; rule: string }
  | { by: "deadline"; notAfter: Date; timestamp: Date }
  | { by: "staleReceipt" }
  | { by: "noneFits" }
  | { by: "pool"; pool: string; problem: PoolProblem }
  | { by: "abandoned" }
);

/** Nothing that this call sent was applied, or ever will be. It says nothing of other calls with the same key. */
export interface Refused {
  kind: "refused";
  key: string;
  message: string;
}

/** It may or may not commit. Repeat the call with this `key` to settle it, or abandon the key. */
export interface Unknown {
  kind: "unknown";
  key: string;
  message: string;
}

export type InvalidCode =
  "MALFORMED" | "TOO_LARGE" | "KEY_REUSED" | "BEYOND_HEAD" | "OTHER_HISTORY" | "UNAUTHENTICATED" | "FORBIDDEN";

/** The store will not take this request. Nothing that this call sent was applied. */
export interface Invalid {
  kind: "invalid";
  key: string;
  code: InvalidCode;
  field: string;
  message: string;
}

export type AppendResult = Committed | Conflict | Declined | Refused | Unknown | Invalid;

/** Only `declined` means that the key is closed. */
export type AbandonResult = Exclude<AppendResult, Conflict>;

/** What had become of a key by the head of the read. An `open` one may still commit. */
export type KeyState = Committed | Declined | { kind: "open"; key: string };

export interface ReadResult {
  events: StoredEvent[];
  /** The position that the read is as of. */
  head: number;
  /** Of `head`, for a clause or a subscription. */
  cursor: number;
  /** The `limit` left matching events out. */
  truncated: boolean;
}

/** What a subscription delivers at once. With no events it only reports progress. */
export interface Batch {
  events: StoredEvent[];
  /** Every match up to here has been delivered. */
  through: number;
  /** Of `through`. Store it, and resume after it. */
  cursor: number;
}

export interface CallOptions {
  /** How long to keep trying, in milliseconds. */
  timeout?: number;
  /** Ends the call early. A read rejects with its reason. A write answers `refused` or `unknown`, as on a timeout. */
  signal?: AbortSignal;
}

export interface PositionOptions extends CallOptions {
  /** Makes the numbers in this call positions of that history, and not cursors. One that a fork has lost is refused. */
  history?: string;
}

/** Stands for one delivery. It ends when the message is settled or goes to another worker, or with its leader. */
export interface Receipt {
  consumer: string;
  token: string;
}

export interface AppendOptions extends PositionOptions {
  /** Acknowledges a consumer's message. Both commit or neither does. */
  ack?: Receipt;
  condition?: Clause | readonly Clause[];
  limits?: readonly Limit[];
  /** It is declined if its timestamp would be later. */
  notAfter?: Date;
  followUp?: FollowUp;
  pick?: PoolPick;
  /** Applied at most once for the life of the log. The client makes one if it is absent. */
  key?: string;
}

export interface ConsistencyOptions extends PositionOptions {
  /**
   * `fresh`, the default, is linearizable. `any` may lag, but never behind this client's `lastSeen`.
   *
   * Anything but `fresh` saves the round in which the leader confirms a fresh read, and works without a majority. Off
   * because the answer may miss acknowledged appends. Use it for displays, or with a position that you know. The gain
   * was not measured, and no journal entry covers it.
   */
  consistency?: "fresh" | "any" | { atLeast: number };
}

/** The newest event that matches a query, without its contents. */
export interface Newest {
  position: number;
  cursor: number;
  type: string;
}

/** Both bounds are exclusive. */
export interface CountOptions extends ConsistencyOptions {
  after?: number;
  before?: number;
  /** Only appends at or after this time. */
  since?: Date;
  /** Only appends before this time. */
  until?: Date;
}

export interface ReadOptions extends CountOptions {
  backwards?: boolean;
  limit?: number;
}

export interface BalanceOptions extends ConsistencyOptions {
  /** Without it, all tags that the rule covers. */
  prefix?: string;
  /** Each balance comes with its tag's newest event of these types. Without it, of the rule's. */
  types?: readonly string[];
}

export interface Balance {
  tag: string;
  /** A sum may be too large for a number. */
  balance: bigint;
  /** These three are of the tag's newest event, and absent if it has none of those types. */
  type?: string;
  position?: number;
  cursor?: number;
}

export interface Balances {
  /** In the order of their tags' bytes. */
  balances: Balance[];
  head: number;
  /** Of `head`. Subscribe after it to keep them up to date. */
  cursor: number;
}

export interface SubscribeOptions {
  /** A cursor, and exclusive. The default is 0, the start of the log. */
  after?: number;
  /** Earlier appends are left out. It may lie in the future, so give it again when you resume. */
  since?: Date;
  /**
   * Makes `after` a position of this history. If the cluster has a later one by now, the subscription carries on
   * only if it may, and the events up to `after` are the same there. Otherwise it throws `OTHER_HISTORY`.
   */
  history?: string;
  /** What the client's `lastSeenTerm` was when `after` was stored. */
  term?: number;
  signal?: AbortSignal;
  /** Told why, each time that the subscription has lost its node or found none. It carries on by itself. */
  onRetry?: (reason: string) => void;
}
