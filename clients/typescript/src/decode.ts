import type { Cursors } from "./cursors.js";
import { InvalidError } from "./errors.js";
import * as wire from "./generated/kestrel/v1/store_pb.js";
import type { Committed, Declined, InvalidCode, PoolProblem, StoredEvent } from "./model.js";

const utf8 = new TextDecoder("utf-8", { ignoreBOM: true });
const UNBOUNDED = 2n ** 63n - 1n;

class ReceivedEvent implements StoredEvent {
  readonly position: number;
  readonly cursor: number;
  readonly timestamp: Date;
  readonly type: string;
  readonly tags: string[];
  readonly data: Uint8Array;
  readonly id?: string;
  readonly metadata: Record<string, string>;
  readonly amounts: Record<string, number>;
  declare readonly writer?: string;
  // It depends on the query, so it stays out of comparisons and copies.
  readonly #lastOfAppend: boolean;

  constructor(stored: wire.StoredEvent, cursors: Cursors) {
    const event = stored.event!;
    this.position = Number(stored.position);
    this.cursor = cursors.of(stored.position);
    this.timestamp = new Date(Number(stored.timestampMillis));
    this.type = event.type;
    this.tags = event.tags;
    this.data = event.data;
    this.id = event.id || undefined;
    this.metadata = event.metadata;
    this.amounts = Object.fromEntries(Object.entries(event.amounts).map(([tag, amount]) => [tag, Number(amount)]));
    if (stored.writer) this.writer = stored.writer;
    this.#lastOfAppend = !stored.appendContinues;
  }

  get lastOfAppend(): boolean {
    return this.#lastOfAppend;
  }

  text(): string {
    return utf8.decode(this.data);
  }

  json<T>(): T {
    return JSON.parse(this.text());
  }
}

export function events(stored: wire.StoredEvent[], cursors: Cursors): StoredEvent[] {
  return stored.map((each) => new ReceivedEvent(each, cursors));
}

export function place(position: bigint, cursors: Cursors): { position: number; cursor: number } {
  return { position: Number(position), cursor: cursors.of(position) };
}

export function asOf(head: bigint, cursors: Cursors): { head: number; cursor: number } {
  return { head: Number(head), cursor: cursors.of(head) };
}

export function committed(key: string, answer: wire.Committed, cursors: Cursors): Committed {
  const { first, last, duplicate, picked } = answer;
  const where = { first: Number(first), last: Number(last), cursor: cursors.of(last) };
  return { kind: "committed", key, ...where, duplicate, ...(picked.length > 0 && { picked }) };
}

function exact(value: bigint): number | bigint {
  return Number.isSafeInteger(Number(value)) ? Number(value) : value;
}

export function declined(key: string, answer: wire.Declined, cursors: Cursors): Declined {
  const common = {
    kind: "declined" as const,
    key,
    tag: answer.tag,
    balance: exact(answer.balance),
    atMost: answer.atMost === UNBOUNDED ? Infinity : exact(answer.atMost),
    ...place(answer.position, cursors),
    duplicate: answer.duplicate,
  };
  if (answer.reason.case === "limit") return { ...common, by: "limit", limit: answer.reason.value };
  if (answer.reason.case === "rule")
    return { ...common, by: answer.missingAmount ? "missingAmount" : "rule", rule: answer.reason.value };
  if (answer.reason.case === "pastDeadline") {
    const notAfter = new Date(Number(answer.reason.value.notAfterMillis));
    return { ...common, by: "deadline", notAfter, timestamp: new Date(Number(answer.reason.value.timestampMillis)) };
  }
  if (answer.reason.case === "staleReceipt") return { ...common, by: "staleReceipt" };
  if (answer.reason.case === "noneFits") return { ...common, by: "noneFits" };
  if (answer.reason.case === "unusablePool") {
    const { pool, problem } = answer.reason.value;
    const word = wire.UnusablePool_Problem[problem]?.toLowerCase() ?? "other";
    return { ...common, by: "pool", pool, problem: word as PoolProblem };
  }
  return { ...common, by: "abandoned" };
}

export function invalid({ kind, field, message }: wire.Invalid): InvalidError {
  const code = (wire.Invalid_Kind[kind] ?? "MALFORMED") as InvalidCode;
  return new InvalidError(code, field, `${field}: ${message}`);
}
