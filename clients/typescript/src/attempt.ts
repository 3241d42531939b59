import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import type { Cluster } from "./cluster.js";
import type { Method } from "./connection.js";
import type { Deadline } from "./deadline.js";
import { isOutranked, type Node } from "./homes.js";

const FIRST_TIMEOUT_MILLIS = 2_000;
const REVIEW_MILLIS = 200;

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
  const timeout = Math.min(deadline.remaining, firstTimeout * 2 ** Math.min(failures, 4));
  const { history } = cluster.pin;
  const call = node.connection.unary(method, request, cluster.headers(), timeout);
  const stopListening = deadline.onAbort(call.cancel);
  const review = setInterval(() => {
    cluster.refresh(true);
    if (deadline.passed || isOutranked(cluster.nodes, node, avoided)) call.cancel();
  }, REVIEW_MILLIS);
  try {
    const reply = await call.reply;
    const position = reach(reply);
    if (position !== undefined) cluster.pin.see(position, history, appliedTerm(reply));
    return reply;
  } finally {
    clearInterval(review);
    stopListening();
  }
}
