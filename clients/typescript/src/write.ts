import type { DescMessage, MessageInitShape } from "@bufbuild/protobuf";
import { attempt } from "./attempt.js";
import type { Cluster } from "./cluster.js";
import { explain, type Method } from "./connection.js";
import type { Deadline } from "./deadline.js";
import * as decode from "./decode.js";
import { InvalidError } from "./errors.js";
import * as wire from "./generated/kestrel/v1/store_pb.js";
import { home, type Node } from "./homes.js";
import type { AbandonResult, AppendResult, Invalid } from "./model.js";
import { ask, type Convert } from "./read.js";
import { addTrace } from "./traces.js";

const MOST_DATA_BYTES = 8 << 20;

type Append = Pick<
  wire.Append,
  "key" | "events" | "condition" | "limits" | "notAfterMillis" | "followUp" | "ack" | "pick"
>;

/** It is never marked as `neverSent`, so the log records every Declined, and each one is final whoever sees the key. */
export async function append(
  cluster: Cluster,
  request: Append,
  deadline: Deadline,
  convert: Convert<Append> = () => request,
): Promise<AppendResult> {
  const events = request.followUp ? [...request.events, ...request.followUp.events] : request.events;
  if (events.reduce((bytes, event) => bytes + event.data.length, 0) > MOST_DATA_BYTES) {
    return invalid(request.key, new InvalidError("TOO_LARGE", "events", "events: hold over 8 MiB; split the append"));
  }
  addTrace(events, request.followUp?.unless, request.pick?.count ?? 0, MOST_DATA_BYTES);
  let isLost = false;
  const noting: Convert<Append> = (lineage) => {
    try {
      return convert(lineage);
    } catch (lost) {
      isLost = true;
      throw lost;
    }
  };
  const result = await settle(cluster, wire.Store.method.append, request.key, noting, deadline);
  return isLost ? answeredByItsKey(cluster, request, convert, result, deadline) : result;
}

/** One with a lost cursor may be a resend that the fork has kept, and its caller must not be told that it failed. */
async function answeredByItsKey(
  cluster: Cluster,
  request: Append,
  convert: Convert<Append>,
  refusal: AppendResult,
  deadline: Deadline,
): Promise<AppendResult> {
  const { key } = request;
  try {
    const { committed, declined } = await ask(cluster, wire.Store.method.lookUp, { key }, deadline);
    if (!committed && !declined) return refusal;
  } catch (error) {
    const isFinal = error instanceof InvalidError || refusal.kind === "unknown";
    return isFinal ? refusal : { kind: "refused", key, message: deadline.reason };
  }
  const usedIn = cluster.pin.history;
  const plain = { ...request, condition: request.condition.map((clause) => ({ ...clause, after: 0n })) };
  const resend: Convert<Append> = (lineage) => (lineage.history === usedIn ? plain : convert(lineage));
  const result = await settle(cluster, wire.Store.method.append, key, resend, deadline);
  const isSettled = result.kind === "committed" || result.kind === "declined";
  return refusal.kind === "unknown" && !isSettled ? refusal : result;
}

export function abandon(cluster: Cluster, key: string, deadline: Deadline): Promise<AbandonResult> {
  return settle(cluster, wire.Store.method.abandon, key, () => ({ key }), deadline) as Promise<AbandonResult>;
}

export function invalid(key: string, { code, field, message }: InvalidError): Invalid {
  return { kind: "invalid", key, code, field, message };
}

function reach({ answer }: wire.AppendResult): bigint | undefined {
  const isOfAnotherHistory = answer.case === "invalid" && answer.value.kind === wire.Invalid_Kind.OTHER_HISTORY;
  if (isOfAnotherHistory || answer.case === "refused") return undefined;
  if (answer.case === "committed") return answer.value.last;
  if (answer.case === "declined") return answer.value.position;
  return answer.case === "conflict" ? (answer.value.cause.value as wire.BrokenClause).position : 0n;
}

/** Sends the same request until it has a final answer, or the deadline passes. */
async function settle<I extends DescMessage>(
  cluster: Cluster,
  method: Method<I, typeof wire.AppendResultSchema>,
  key: string,
  convert: Convert<MessageInitShape<I>>,
  deadline: Deadline,
): Promise<AppendResult> {
  // Once an attempt may have reached the log, no refusal of a later one proves anything.
  let inDoubt = false;
  let avoided: Node | undefined;

  // Another node may have taken what this one finds invalid. Only a reused key holds for every copy.
  const turnedAway = (error: InvalidError): AppendResult =>
    inDoubt && error.code !== "KEY_REUSED"
      ? { kind: "unknown", key, message: `an earlier attempt was not answered, and now: ${error.message}` }
      : invalid(key, error);

  for (let failures = 0; ; failures++) {
    let node: Node | undefined;
    let request: MessageInitShape<I> | undefined;
    try {
      node = await cluster.choose(deadline, home, avoided);
      cluster.pin.admitCall();
      request = node && convert(cluster.pin.lineage);
    } catch (denial) {
      return turnedAway(denial as InvalidError);
    }
    if (!node || !request || deadline.passed)
      return { kind: inDoubt ? "unknown" : "refused", key, message: deadline.reason };

    let answer: wire.AppendResult["answer"];
    try {
      ({ answer } = await attempt(cluster, node, method, request, reach, { deadline, failures, avoided }));
    } catch (error) {
      if (error instanceof InvalidError) return turnedAway(error);
      const failure = explain(error);
      // A node checks the token before it reads the request. Any other failure of the call leaves the outcome open.
      const code = failure.invalid?.code;
      if (code === "UNAUTHENTICATED" || code === "FORBIDDEN") return turnedAway(failure.invalid!);
      answer = { case: undefined };
      deadline.reason = `${node.address}: ${failure.message}`;
    }

    let pause = 0;
    switch (answer.case) {
      case "committed":
        return decode.committed(key, answer.value, cluster.pin.cursors);
      case "declined":
        return decode.declined(key, answer.value, cluster.pin.cursors);
      case "conflict": {
        const { clause, position } = answer.value.cause.value as wire.BrokenClause;
        return { kind: "conflict", key, clause, ...decode.place(position, cluster.pin.cursors) };
      }
      case "invalid":
        if (answer.value.kind !== wire.Invalid_Kind.OTHER_HISTORY) return turnedAway(decode.invalid(answer.value));
        deadline.reason = `${node.address}: ${answer.value.message}`;
        cluster.suspect(node);
        break;
      case "refused":
        deadline.reason = `${node.address}: ${answer.value.reason}`;
        pause = answer.value.retryAfterMillis;
        break;
      default:
        if (answer.case === "unknown") deadline.reason = `${node.address}: ${answer.value.reason}`;
        inDoubt = true;
    }
    avoided = node;
    cluster.failed(node);
    await deadline.backOff(failures, pause);
  }
}
