// Types are gone at run time, and a misspelt `condition` must not become an unconditional append. So everything that a
// caller passes is checked here, and a mistake is a TypeError before anything is sent.
import { create } from "@bufbuild/protobuf";
import { randomUUID } from "node:crypto";
import { isDate } from "node:util/types";
import * as wire from "./generated/kestrel/v1/store_pb.js";
import { showsAllItHolds, wholeJson } from "./json.js";
import type {
  BalanceOptions,
  Clause,
  FollowUp,
  Limit,
  NewEvent,
  Pool,
  PoolPick,
  Query,
  ReadOptions,
  Receipt,
} from "./model.js";

/** A Map or a Promise has no fields, and would pass for an empty object. */
export function plain<T extends object>(name: string, value: T): T {
  if (Object.prototype.toString.call(value) !== "[object Object]")
    throw new TypeError(`${name} must be a plain object`);
  return value;
}

export function checkFields<T extends object>(name: string, value: T, known: readonly (keyof T & string)[]): T {
  const stray = Object.keys(plain(name, value)).find((field) => !(known as readonly string[]).includes(field));
  if (stray !== undefined) throw new TypeError(`${name} has no field "${stray}"; use ${known.join(", ")}`);
  return value;
}

/** Encoding would turn half a surrogate pair into U+FFFD, and so two different keys or tags into one. */
export function text(name: string, value: string): string {
  if (typeof value !== "string" || !value.isWellFormed()) throw new TypeError(`${name} must be a valid Unicode string`);
  return value;
}

function texts(name: string, values: readonly string[] = []): string[] {
  if (!Array.isArray(values)) throw new TypeError(`${name} must be an array of strings`);
  return Array.from(values, (value) => text(`each of ${name}`, value));
}

export function wholeNumber(name: string, value: number): bigint {
  if (!Number.isSafeInteger(value) || value < 0) throw new TypeError(`${name} must be a whole number, 0 or more`);
  return BigInt(value);
}

export function listOf<T>(oneOrMany: T | readonly T[]): readonly T[] {
  return Array.isArray(oneOrMany) ? oneOrMany : [oneOrMany as T];
}

/** A node takes an empty key for none, and would then apply each resend. */
export function key(value: string): string {
  if (text("key", value) === "") throw new TypeError("key must not be empty");
  return value;
}

/** A UUIDv7. Keys in time order let the store's index skip its old files. */
export function newKey(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

function data(value: unknown): Uint8Array {
  if (value === undefined) return new Uint8Array();
  if (value instanceof Uint8Array) return Buffer.from(value);
  if (typeof value === "string") return Buffer.from(text("data", value));
  return Buffer.from(wholeJson(value));
}

function metadata(value: Readonly<Record<string, string>>): Record<string, string> {
  if (!showsAllItHolds(value)) throw new TypeError("metadata must be a plain object");
  return Object.fromEntries(Object.entries(value).map((entry) => texts("metadata", entry)));
}

function amounts(value: Readonly<Record<string, number | bigint>>): Record<string, bigint> {
  if (!showsAllItHolds(value)) throw new TypeError("amounts must be a plain object");
  const entries = Object.entries(value).map(([tag, amount]) => [
    text("a tag", tag),
    wholeNumber("an amount", typeof amount === "bigint" ? Number(amount) : amount),
  ]);
  return Object.fromEntries(entries);
}

export function time(name: string, value: Date | undefined): bigint | undefined {
  if (value === undefined) return undefined;
  if (!isDate(value) || Number.isNaN(value.getTime())) throw new TypeError(`${name} must be a valid Date`);
  return BigInt(value.getTime());
}

/** The result shares nothing with its argument, so a resend is the same whatever the caller changes meanwhile. */
export function event(value: NewEvent): wire.Event {
  checkFields("an event", value, ["type", "tags", "data", "id", "metadata", "amounts", "perPicked"]);
  if (value.perPicked !== undefined && typeof value.perPicked !== "boolean")
    throw new TypeError("perPicked must be true or false");
  return create(wire.EventSchema, {
    type: text("type", value.type),
    tags: texts("tags", value.tags),
    data: data(value.data),
    id: text("id", value.id ?? "").toLowerCase(),
    metadata: metadata(value.metadata ?? {}),
    amounts: value.amounts === undefined ? undefined : amounts(value.amounts),
    perPicked: value.perPicked,
  });
}

export function query(value: Query): wire.Query {
  const items = listOf(value).map((item) => {
    checkFields("a query", item, ["types", "tags"]);
    return { types: texts("types", item.types), tags: texts("tags", item.tags) };
  });
  return create(wire.QuerySchema, { items });
}

export function clause(value: Clause): wire.Clause {
  const { after = 0, tolerate = 0 } = checkFields("a clause", value, ["query", "after", "tolerate"]);
  return create(wire.ClauseSchema, {
    query: query(value.query),
    after: wholeNumber("after", after),
    tolerate: wholeNumber("tolerate", tolerate),
  });
}

/** Anything else that has a `map`, such as an iterator, would be sent as no limits at all. */
export function limits(values: readonly Limit[] = []): wire.Limit[] {
  if (!Array.isArray(values)) throw new TypeError("limits must be an array");
  return Array.from(values, limit);
}

function limit(value: Limit): wire.Limit {
  const { taken, returned = [], atMost, sum } = checkFields("a limit", value, ["taken", "returned", "atMost", "sum"]);
  if (sum !== undefined && typeof sum !== "boolean") throw new TypeError("sum must be true or false");
  return create(wire.LimitSchema, {
    taken: query(taken),
    returned: query(returned),
    atMost: wholeNumber("atMost", atMost),
    sum,
  });
}

export function ack(value: Receipt | undefined): wire.Ack | undefined {
  if (value === undefined) return undefined;
  return create(wire.AckSchema, {
    consumer: text("ack.consumer", value.consumer),
    receipt: text("ack.token", value.token),
  });
}

export function followUp(value: FollowUp | undefined): wire.FollowUp | undefined {
  if (value === undefined) return undefined;
  const { afterMillis, events, unless } = checkFields("followUp", value, ["afterMillis", "events", "unless"]);
  return create(wire.FollowUpSchema, {
    afterMillis: wholeNumber("afterMillis", afterMillis),
    events: listOf(events).map(event),
    unless: unless === undefined ? undefined : query(unless),
  });
}

export function pick(value: PoolPick | undefined): wire.Pick | undefined {
  if (value === undefined) return undefined;
  const { pools, count } = checkFields("pick", value, ["pools", "count"]);
  // More than the field holds must not wrap round to a count that the store would take.
  const most = Math.min(Number(wholeNumber("pick.count", count)), 2 ** 31 - 1);
  return create(wire.PickSchema, { pools: texts("pick.pools", pools), count: most });
}

export function pool(value: Pool): wire.Pool {
  const { name, rule, rows } = checkFields("a pool", value, ["name", "rule", "rows"]);
  if (!Array.isArray(rows)) throw new TypeError("rows must be an array of arrays of tags");
  return create(wire.PoolSchema, {
    name: text("name", name),
    rule: text("rule", rule),
    rows: Array.from(rows, (row) => ({ tags: texts("a row", row) })),
  });
}

export function selection(
  value: Query,
  { after = 0, before, since, until, limit, backwards }: ReadOptions = {},
): wire.Selection {
  return create(wire.SelectionSchema, {
    query: query(value),
    after: wholeNumber("after", after),
    before: before === undefined ? undefined : wholeNumber("before", before),
    sinceMillis: time("since", since),
    untilMillis: time("until", until),
    limit: limit === undefined ? undefined : wholeNumber("limit", limit),
    mode: backwards ? wire.Selection_Mode.BACKWARDS : wire.Selection_Mode.FORWARDS,
  });
}

export function balanceQuery(rule: string, { prefix = "", types }: BalanceOptions) {
  return { rule: text("rule", rule), prefix: text("prefix", prefix), types: texts("types", types) };
}

export function newest(selection: wire.Selection): wire.Selection {
  return { ...selection, mode: wire.Selection_Mode.NEWEST };
}

export function summing(selection: wire.Selection): wire.Selection {
  return { ...selection, mode: wire.Selection_Mode.SUM };
}

export function counting(selection: wire.Selection): wire.Selection {
  return { ...selection, mode: wire.Selection_Mode.COUNT };
}
