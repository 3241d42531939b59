import { create, equals } from "@bufbuild/protobuf";
import type { Cluster } from "./cluster.js";
import type { Deadline } from "./deadline.js";
import * as decode from "./decode.js";
import * as encode from "./encode.js";
import { InvalidError } from "./errors.js";
import { Fact, type Facts, type Values } from "./facts.js";
import * as wire from "./generated/kestrel/v1/store_pb.js";
import type {
  Committed,
  Declined,
  FollowUp,
  Invalid,
  Limit,
  NewEvent,
  Refused,
  StoredEvent,
  Unknown,
} from "./model.js";
import { ask, read } from "./read.js";
import { abandon, append, invalid } from "./write.js";

/** What a decision's logic returns: the events to append, within some limits, or its reason for saying no. */
export type Verdict<R> =
  | {
      append: NewEvent | readonly NewEvent[];
      limits?: readonly Limit[];
      notAfter?: Date;
      followUp?: FollowUp;
      reject?: never;
    }
  | { reject: R; append?: never; limits?: never; notAfter?: never; followUp?: never };

/** It may run several times, so it must have no side effects. */
export type Logic<F extends Facts, R> = (facts: Values<F>) => Verdict<R> | Promise<Verdict<R>>;

/** The logic said no on a fresh read. Nothing has committed with the call's key, and nothing that was sent can. */
export interface Rejected<R> {
  kind: "rejected";
  reason: R;
}

/** The key has committed these events, which are not what this decision appends. This call appended nothing. */
export interface KeyReused {
  kind: "keyReused";
  key: string;
  events: StoredEvent[];
}

export type Outcome<R> = Committed | Rejected<R> | Declined | KeyReused | Refused | Unknown | Invalid;

/** One call of `decide`. */
export class Decision<F extends Facts, R> {
  readonly #facts: [string, Fact<unknown>][];
  readonly #key: string;

  constructor(
    private readonly cluster: Cluster,
    facts: F,
    private readonly logic: Logic<F, R>,
    private readonly callersKey: string | undefined,
    private readonly ack: wire.Ack | undefined,
    private readonly deadline: Deadline,
  ) {
    this.#facts = Object.entries(encode.plain("facts", facts));
    if (!this.#facts.every(([, fact]) => fact instanceof Fact)) throw new TypeError("each fact must be a Fact");
    this.#key = callersKey === undefined ? encode.newKey() : encode.key(callersKey);
  }

  async run(): Promise<Outcome<R>> {
    const key = this.#key;
    const selections = this.#facts.map(([, fact]) => fact.selection);
    for (let conflicts = 0; ; conflicts++) {
      // Always fresh, because a "no" appends nothing, and so no condition guards it.
      let found = create(wire.ReadResultSchema);
      try {
        if (selections.length > 0) found = await read(this.cluster, { selections }, this.deadline);
      } catch (error) {
        if (error instanceof InvalidError) return invalid(key, error);
        return { kind: "refused", key, message: this.deadline.reason };
      }

      let verdict;
      try {
        verdict = await this.#verdictOn(found.matches);
      } catch (fault) {
        const earlier = await this.#earlierOutcome();
        if (earlier) return earlier;
        throw fault;
      }
      if (!verdict.events) return this.#reject(verdict.reason);

      const condition = selections.map(({ query }) => create(wire.ClauseSchema, { query, after: found.head }));
      const answer = await append(this.cluster, { key, condition, ack: this.ack, ...verdict }, this.deadline);
      if (answer.kind === "invalid" && answer.code === "KEY_REUSED") return this.#replay();
      if (answer.kind === "invalid" && ["MALFORMED", "TOO_LARGE"].includes(answer.code)) {
        return (await this.#earlierOutcome()) ?? answer;
      }
      if (answer.kind !== "conflict") return answer;
      this.deadline.reason = `rivals changed the facts ${conflicts + 1} times`;
      await this.deadline.backOff(conflicts);
    }
  }

  async #verdictOn(matches: wire.Matches[]) {
    const values = Object.fromEntries(
      this.#facts.map(([name, fact], index) => [name, fact.from(matches[index]!, this.cluster.pin.cursors)]),
    );
    const verdict = await this.logic(values as Values<F>);
    encode.checkFields("a verdict", verdict, ["append", "limits", "notAfter", "followUp", "reject"]);
    if ((verdict.append === undefined) === (verdict.reject === undefined)) {
      throw new TypeError("a verdict must have either append or reject");
    }
    if (verdict.append === undefined) return { reason: verdict.reject as R };
    const { append, limits } = verdict;
    return {
      events: encode.listOf(append).map(encode.event),
      limits: encode.limits(limits),
      notAfterMillis: encode.time("notAfter", verdict.notAfter),
      followUp: encode.followUp(verdict.followUp),
    };
  }

  /**
   * An earlier call with the caller's key may have committed, or still be on its way, so the key is closed first.
   * A key of our own needs no closing: each append with it ended in a Conflict, after which no copy can commit.
   */
  async #reject(reason: R): Promise<Outcome<R>> {
    if (this.callersKey === undefined) return { kind: "rejected", reason };
    const answer = await abandon(this.cluster, this.#key, this.deadline);
    if (answer.kind === "declined") return { kind: "rejected", reason };
    return answer.kind === "committed" ? this.#replay() : answer;
  }

  /** Undefined if the key has not committed. A repeat sees its own events, which its logic may not expect. */
  async #earlierOutcome(): Promise<Outcome<R> | undefined> {
    const key = this.callersKey;
    if (key === undefined) return undefined;
    try {
      if (!(await ask(this.cluster, wire.Store.method.lookUp, { key }, this.deadline)).committed) return undefined;
    } catch (error) {
      if (error instanceof InvalidError) return invalid(key, error);
      const message = `the decision failed, and its key could not be looked up: ${this.deadline.reason}`;
      return { kind: "unknown", key, message };
    }
    return this.#replay();
  }

  /**
   * Finds out whether the key was committed by this very decision. If so, its facts were true just before those events,
   * as its condition made sure. So the logic, run on the log up to there, gives the same events.
   */
  async #replay(): Promise<Outcome<R>> {
    const key = this.#key;
    let earlier: wire.Committed;
    let matches: wire.Matches[];
    try {
      earlier = (await ask(this.cluster, wire.Store.method.lookUp, { key }, this.deadline)).committed!;
      const then = this.#facts.map(([, fact]) => ({ ...fact.selection, before: earlier.first }));
      const its = create(wire.SelectionSchema, { query: {}, after: earlier.first - 1n, before: earlier.last + 1n });
      const select = (wanted: wire.Selection[]) =>
        read(this.cluster, { selections: wanted, atLeast: earlier.last }, this.deadline, "client");
      ({ matches } = await select([...then, its]).catch((error: unknown) => {
        if (error instanceof InvalidError && error.code === "FORBIDDEN") return select(then);
        throw error;
      }));
    } catch (error) {
      if (error instanceof InvalidError && error.code === "FORBIDDEN") return invalid(key, error);
      // Refused would be taken for "no sale", and there may well be one.
      const message = `the key has committed, but its events could not be read: ${this.deadline.reason}`;
      return { kind: "unknown", key, message };
    }
    const committed = matches[this.#facts.length]?.events;
    const { events, followUp } = await this.#verdictOn(matches);
    if (!committed) return events ? this.#comparedByTheStore(events, followUp) : { kind: "keyReused", key, events: [] };
    return events?.length === committed.length && events.every((event, i) => isSame(event, committed[i]!.event!))
      ? { ...decode.committed(key, earlier, this.cluster.pin.cursors), duplicate: true }
      : { kind: "keyReused", key, events: decode.events(committed, this.cluster.pin.cursors) };
  }

  /** For a token that reads only some types. The store compares a resend, and one so late cannot commit. */
  async #comparedByTheStore(events: wire.Event[], followUp: wire.FollowUp | undefined): Promise<Outcome<R>> {
    const key = this.#key;
    const resend = { key, events, followUp, condition: [], limits: [], ack: undefined, notAfterMillis: 0n };
    const answer = await append(this.cluster, resend, this.deadline);
    if (answer.kind === "invalid" && answer.code === "KEY_REUSED") return { kind: "keyReused", key, events: [] };
    if (answer.kind === "committed" || answer.kind === "invalid") return answer;
    return { kind: "unknown", key, message: "the key has committed, but its events could not be compared" };
  }
}

/** These describe an attempt and not what happened, so each retry may have new values. */
const TRACE_CONTEXT = ["traceparent", "tracestate", "baggage"];

/** Tags are a set, and trace context is no content. */
function isSame(one: wire.Event, other: wire.Event): boolean {
  const normal = (event: wire.Event) => ({
    ...event,
    tags: [...new Set(event.tags)].sort(),
    metadata: Object.fromEntries(
      Object.entries(event.metadata).filter(([name]) => !TRACE_CONTEXT.includes(name.toLowerCase())),
    ),
  });
  return equals(wire.EventSchema, normal(one), normal(other));
}
