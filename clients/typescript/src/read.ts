import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { attempt } from "./attempt.js";
import type { Cluster } from "./cluster.js";
import { explain, type Method } from "./connection.js";
import type { Deadline } from "./deadline.js";
import * as wire from "./generated/kestrel/v1/store_pb.js";
import { home, STUCK_MILLIS, type Node } from "./homes.js";
import type { Lineage } from "./lineage.js";

/** A follower whose disk is full or hangs has a good status, so only this timeout takes a read elsewhere. */
const FIRST_TIMEOUT_MILLIS = 1_000;

type Question = typeof wire.ReadSchema | typeof wire.LookUpSchema;
type Asked<I extends Question> = MessageInitShape<I> & { atLeast?: bigint; selections?: wire.Selection[] };
type Answer = typeof wire.ReadResultSchema | typeof wire.KeyLookupSchema;

/** Makes a request for the history that an attempt goes to, with its caller's cursors turned into positions. */
export type Convert<R> = (lineage: Lineage) => R;

/** The client's own positions hold in any history that it moves to. A subscription may ask where other calls may not. */
export type Whose = "caller" | "client" | "subscription";

/** No read goes back behind what this client has seen. */
export function notGoingBack(seen: bigint, atLeast: bigint | undefined): bigint | undefined {
  return atLeast !== undefined && atLeast < seen ? seen : atLeast;
}

/** A call that changes nothing, and so can be tried anywhere, any number of times. */
export async function ask<I extends Question, O extends Answer>(
  cluster: Cluster,
  method: Method<I, O>,
  request: Asked<I> | Convert<Asked<I>>,
  deadline: Deadline,
  whose: Whose = "caller",
): Promise<MessageShape<O>> {
  const seen = whose === "caller" ? cluster.pin.lastSeen : 0n;
  const convert = (lineage: Lineage) => {
    const made = typeof request === "function" ? request(lineage) : request;
    return { ...made, atLeast: notGoingBack(seen, made.atLeast) };
  };
  const reach = (reply: MessageShape<O>) => (reply as MessageShape<Answer>).head;
  return repeat(cluster, method, convert, deadline, { reach, ofASubscription: whose === "subscription" });
}

interface Repeatable<O extends DescMessage> {
  ofASubscription?: boolean;
  reach: (reply: MessageShape<O>) => bigint;
  /** How long a healthy node may keep it waiting. */
  waitMillis?: number;
}

/** Any call that is safe to repeat. */
export async function repeat<I extends DescMessage, O extends DescMessage>(
  cluster: Cluster,
  method: Method<I, O>,
  convert: Convert<MessageInitShape<I>>,
  deadline: Deadline,
  { ofASubscription, reach, waitMillis = 0 }: Repeatable<O>,
): Promise<MessageShape<O>> {
  let avoided: Node | undefined;
  for (let failures = 0; ; failures++) {
    const node = await cluster.choose(deadline, home, avoided);
    if (!node) throw deadline.error();
    if (!ofASubscription) cluster.pin.admitCall();
    const request = convert(cluster.pin.lineage);
    const began = performance.now();
    try {
      return await attempt(cluster, node, method, request, reach, {
        deadline,
        failures,
        avoided,
        firstTimeout: waitMillis + FIRST_TIMEOUT_MILLIS,
      });
    } catch (error) {
      const { message, invalid, refused } = explain(error);
      if (invalid?.code === "OTHER_HISTORY") cluster.suspect(node);
      else if (invalid) throw invalid;
      deadline.reason = `${node.address}: ${message}`;
      avoided = node;
      if (performance.now() - began > waitMillis + FIRST_TIMEOUT_MILLIS / 2) node.noteFailure(STUCK_MILLIS);
      cluster.failed(node);
      await deadline.backOff(failures, refused?.retryAfterMillis);
    }
  }
}

export interface Read {
  selections: wire.Selection[];
  /** Undefined for a fresh read. */
  atLeast?: bigint;
}

/** Answers the selections as of one head, and finishes those that a node cut short for their size. */
export async function read(
  cluster: Cluster,
  request: Read | Convert<Read>,
  deadline: Deadline,
  whose: Whose = "caller",
): Promise<wire.ReadResult> {
  let sent!: Read;
  const convert = (lineage: Lineage) => (sent = typeof request === "function" ? request(lineage) : request);
  const result = await ask(cluster, wire.Store.method.read, convert, deadline, whose);
  for (const [index, whole] of result.matches.entries()) {
    let rest = remainder(sent.selections[index]!, whole.events, result.head);
    while (whole.truncated && rest.limit !== 0n) {
      const next = await ask(
        cluster,
        wire.Store.method.read,
        { selections: [rest], atLeast: result.head },
        deadline,
        "client",
      );
      const page = next.matches[0]!;
      for (const event of page.events) whole.events.push(event);
      whole.truncated = page.truncated;
      rest = remainder(rest, page.events, result.head);
    }
  }
  return result;
}

/** What is left of a selection after these events. The log up to `head` never changes, on any node. */
export function remainder(selection: wire.Selection, received: wire.StoredEvent[], head: bigint): wire.Selection {
  const rest = { ...selection };
  if (rest.before === undefined || rest.before > head) rest.before = head + 1n;
  if (rest.limit !== undefined) rest.limit -= BigInt(received.length);
  const last = received.at(-1);
  return last ? beyond(rest, last.position) : rest;
}

export function beyond(selection: wire.Selection, position: bigint): wire.Selection {
  return selection.mode === wire.Selection_Mode.BACKWARDS
    ? { ...selection, before: position }
    : { ...selection, after: position };
}
