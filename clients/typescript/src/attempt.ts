import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import type { Cluster } from "./cluster.js";
import type { Method } from "./connection.js";
import type { Deadline } from "./deadline.js";
import { AppendResultSchema } from "./generated/kestrel/v1/store_pb.js";
import { isOutranked, type Node } from "./homes.js";
import { Watch } from "./watch.js";

const FIRST_TIMEOUT_MILLIS = 2_000;
/** A node that has stalled for over a second checks whether its caller is still there. */
const RECEIVE_SILENCE_MILLIS = 1_200;
// After a handler has blocked the event loop, gRPC's deadline would fire before the messages that came meanwhile are read.
const LONGEST_BLOCK_MILLIS = 300_000;
const READ_MILLIS = 200;

/** Every answer that hands out a position has it. */
export function appliedTerm(reply: object): bigint {
  return (reply as { appliedTerm?: bigint }).appliedTerm ?? 0n;
}

interface Circumstances {
  deadline: Deadline;
  failures: number;
  avoided?: Node;
  firstTimeout?: number;
}

/**
 * Sends a request once. It is given up as soon as a better node is known, as when its own has frozen or is cut
 * off. Otherwise each retry may take twice as long as the last, so that a costly request gets its time in the end.
 * @param reach the furthest position that a reply proves to be committed; undefined if it is true in any history
 */
export async function attempt<I extends DescMessage, O extends DescMessage>(
  cluster: Cluster,
  node: Node,
  method: Method<I, O>,
  request: MessageInitShape<I>,
  reach: (reply: MessageShape<O>) => bigint | undefined,
  { deadline, failures, avoided, firstTimeout = FIRST_TIMEOUT_MILLIS }: Circumstances,
): Promise<MessageShape<O>> {
  const patience = firstTimeout * 2 ** Math.min(failures, 4);
  // A node that cannot settle an append says so by the deadline, and whether it may have been applied.
  const timeout =
    method.output.typeName === AppendResultSchema.typeName
      ? Math.min(deadline.remaining, patience)
      : deadline.remaining;
  const { history } = cluster.pin;
  const isReceive = method.name === "Receive";
  const slack = isReceive ? LONGEST_BLOCK_MILLIS : 0;
  const call = node.connection.unary(method, request, cluster.headers(), timeout + slack, deadline.remaining);
  let expiry: NodeJS.Timeout | undefined = isReceive
    ? setTimeout(() => (expiry = setTimeout(call.cancel, READ_MILLIS)), timeout)
    : undefined;
  const stopListening = deadline.onAbort(call.cancel);
  const dueAt = performance.now() + patience;
  const looksStuck = () => {
    const [isOverdue, hasBetter] = [performance.now() >= dueAt, isOutranked(cluster.nodes, node, avoided)];
    if (!isReceive) return isOverdue || hasBetter;
    // Messages that were dealt to a cancelled Receive would lose an attempt.
    if (node.silent && performance.now() - node.askedAt < RECEIVE_SILENCE_MILLIS) return false;
    return (isOverdue && !node.serves) || hasBetter;
  };
  const watch = new Watch(cluster, node, failures, looksStuck, call.cancel);
  try {
    const reply = await call.reply;
    const position = reach(reply);
    if (position !== undefined) cluster.pin.see(position, history, appliedTerm(reply));
    return reply;
  } catch (error) {
    throw watch.hasGivenUp ? new Error("it did not answer in time") : error;
  } finally {
    clearTimeout(expiry);
    watch.stop();
    stopListening();
  }
}
