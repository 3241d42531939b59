import { create, equals, type DescMessage, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";
import { appliedTerm } from "./attempt.js";
import type { Cluster } from "./cluster.js";
import { explain, type Method } from "./connection.js";
import { LEAST_BASE } from "./cursors.js";
import type { Deadline } from "./deadline.js";
import { InvalidError } from "./errors.js";
import * as wire from "./generated/kestrel/v1/store_pb.js";
import { forStream, isSparedStreams, type Node } from "./homes.js";
import { ask, beyond, notGoingBack, remainder, type Convert } from "./read.js";

/** A healthy stream has a message at least each second. */
const SILENT_MILLIS = 2_000;
/** Reports of no progress in a row, at two a second, before a subscription leaves a node that others are ahead of. */
const MOST_REPORTS_BEHIND = 3;

interface Source<I extends DescMessage, O extends DescMessage> {
  method: Method<I, O>;
  /** Whatever must be found out before `request`, or undefined if nothing must. */
  prepare?(deadline: Deadline): Promise<void> | undefined;
  /** Asks for what follows the last message that was taken. It throws if that is not to be had in the pinned history. */
  request(): MessageInitShape<I>;
  /** The furthest position that a message proves to be committed. */
  reach(message: MessageShape<O>): bigint;
  /** False if the message shows that its node, though alive, is being left behind. */
  keepsUp(message: MessageShape<O>, node: Node): boolean;
  /** Whether the node ending the stream means that everything was delivered. */
  finite: boolean;
  /** A new deadline, for the time until the next message. */
  deadline(): Deadline;
  onRetry?(reason: string): void;
}

/** The messages of a stream, which carries on elsewhere if its node fails. A slow taker holds back only its own. */
export async function* resuming<I extends DescMessage, O extends DescMessage>(
  cluster: Cluster,
  source: Source<I, O>,
): AsyncGenerator<MessageShape<O>> {
  let deadline = source.deadline();
  let avoided: Node | undefined;
  // gRPC shows only whole messages, which may be slow to arrive. So each silence doubles the wait, until one comes promptly.
  let silences = 0;
  for (let failures = 0; ; failures++) {
    const node = await cluster.choose(deadline, forStream, avoided);
    const preparing = node && source.prepare?.(deadline);
    if (preparing) {
      await preparing.catch((error: unknown) => {
        if (error instanceof InvalidError) throw error;
      });
      if (!deadline.aborted && !deadline.passed) continue;
    } else if (node) {
      let reason = "it ended the stream";
      let pause = 0;
      let leavesLeader = false;
      const { history } = cluster.pin;
      const stream = node.connection.stream(source.method, source.request(), cluster.headers());
      // Cancelling raises an error, also after the iterator has stopped listening.
      stream.on("error", () => {});
      const messages = stream[Symbol.asyncIterator]();
      const stopListening = deadline.onAbort(() => stream.cancel());
      try {
        for (let taken = 0; !deadline.aborted && !leavesLeader; taken++) {
          // It runs only while a message is awaited, so a slow taker is not mistaken for a silent node.
          const patience = Math.min(
            SILENT_MILLIS * 2 ** Math.min(silences, 4),
            source.finite ? deadline.remaining : Infinity,
          );
          const awaitedAt = performance.now();
          const silence = setTimeout(() => {
            silences++;
            stream.destroy(new Error("it has gone silent"));
          }, patience);
          const next = await messages.next().finally(() => clearTimeout(silence));
          if (next.done && source.finite) return;
          if (next.done || deadline.aborted) break;
          cluster.pin.see(source.reach(next.value), history, appliedTerm(next.value));
          if (!source.keepsUp(next.value, node)) {
            reason = "it has fallen behind";
            break;
          }
          // A subscription's first message is empty, and says nothing of the link.
          if (taken > 0 && performance.now() - awaitedAt < SILENT_MILLIS / 2) silences = 0;
          yield next.value;
          failures = 0;
          deadline = source.deadline();
          leavesLeader = !source.finite && isSparedStreams(cluster.nodes, node);
        }
      } catch (error) {
        if (error instanceof InvalidError) throw error;
        const { message, invalid, refused } = explain(error);
        if (invalid?.code === "OTHER_HISTORY") cluster.suspect(node);
        else if (invalid) throw invalid;
        reason = message;
        pause = refused?.retryAfterMillis ?? 0;
      } finally {
        stopListening();
        stream.cancel();
      }
      if (leavesLeader) continue;
      deadline.reason = `${node.address}: ${reason}`;
      avoided = node;
      if (!deadline.aborted) cluster.failed(node);
      await deadline.backOff(failures, pause);
    }
    if (deadline.aborted || (deadline.passed && source.finite)) throw deadline.error();
    source.onRetry?.(deadline.reason);
    if (deadline.passed) deadline = source.deadline();
  }
}

/**
 * History and then live events, for ever.
 * @param history the one that `after` belongs to; undefined if that is a cursor
 * @param term of an entry that was committed at or after `after`, or 0
 */
export async function* subscribe(
  cluster: Cluster,
  query: wire.Query,
  after: bigint,
  sinceMillis: bigint,
  history: string | undefined,
  term: bigint,
  deadline: () => Deadline,
  onRetry?: (reason: string) => void,
): AsyncGenerator<wire.Delivery> {
  // Until the subscription has advanced, a cursor is converted anew. It may be of a history that the client has yet to enter.
  let cursor = history === undefined || after >= LEAST_BASE ? after : undefined;
  let start = after;
  const admit = () => {
    const { lineage } = cluster.pin;
    if (cursor === undefined) lineage.requireKept(history!, after, term);
    else start = after = lineage.positionOf("after", cursor, undefined, term);
    history = lineage.history;
  };
  // Otherwise a wrong address or a position beyond the head would look like a quiet log.
  const atLeast = after <= cluster.pin.lastSeen ? 0n : undefined;
  const { head } = await ask(cluster, wire.Store.method.read, { atLeast }, deadline(), "subscription");
  admit();
  if (atLeast === undefined && after > head) {
    throw new InvalidError("BEYOND_HEAD", "after", `after: ${after} is beyond the end of the log, at ${head}`);
  }

  let last: wire.StoredEvent | undefined;
  // After a vouch no disk can prove that the base's last events are those that committed. But a leader stamped the last
  // one received, so a log that has it at the same position has the same events before it.
  const compare = async (within: Deadline) => {
    const pinned = cluster.pin.history;
    const range = { query, after: last ? last.position - 1n : start, before: after + 1n, sinceMillis };
    const selections = [create(wire.SelectionSchema, { ...range, mode: wire.Selection_Mode.BACKWARDS, limit: 1n })];
    const found = (await ask(cluster, wire.Store.method.read, { selections }, within, "subscription")).matches[0]
      ?.events[0];
    if (found && last ? equals(wire.StoredEventSchema, found, last) : found === last) {
      if (pinned === cluster.pin.history) history = pinned;
    } else admit();
  };

  let reportsBehind = 0;
  const deliveries = resuming(cluster, {
    method: wire.Store.method.subscribe,
    prepare(within) {
      const { lineage } = cluster.pin;
      const mustCompare = lineage.isUnproved(history, after) && (last || !lineage.isUnproved(history, start));
      return mustCompare ? compare(within) : undefined;
    },
    request() {
      admit();
      reportsBehind = 0;
      return { query, after, sinceMillis };
    },
    reach: ({ through }) => through,
    // A node that is cut off from the others goes on reporting the same position, as an idle cluster does.
    keepsUp({ through }, node) {
      cluster.refresh(false);
      if (through <= after) cluster.throwIfSupplanted();
      reportsBehind = through <= after && cluster.isAhead(after, node) ? reportsBehind + 1 : 0;
      return reportsBehind <= MOST_REPORTS_BEHIND;
    },
    finite: false,
    deadline,
    onRetry,
  });
  for await (const delivery of deliveries) {
    if (delivery.through > after) [after, term, cursor] = [delivery.through, cluster.pin.term, undefined];
    last = delivery.events.at(-1) ?? last;
    yield delivery;
  }
}

/** A read of any length, as of the head of its first page. */
export async function* scan(
  cluster: Cluster,
  convert: Convert<{ selection: wire.Selection; atLeast?: bigint }>,
  deadline: () => Deadline,
): AsyncGenerator<wire.StoredEvent[]> {
  let selection!: wire.Selection;
  let head: bigint | undefined;
  const pages = resuming(cluster, {
    method: wire.Store.method.scan,
    request() {
      cluster.pin.admitCall();
      // From the first page on, the client has seen its positions itself.
      if (head !== undefined) return { selection, atLeast: head };
      const first = convert(cluster.pin.lineage);
      selection = first.selection;
      return { selection, atLeast: notGoingBack(cluster.pin.lastSeen, first.atLeast) };
    },
    reach: (page) => page.head,
    keepsUp: () => true,
    finite: true,
    deadline,
  });
  for await (const page of pages) {
    head ??= page.head;
    const events = page.matches?.events ?? [];
    selection = remainder(selection, events, head);
    if (page.searchedTo > 0n) selection = beyond(selection, page.searchedTo);
    yield events;
    if (selection.limit === 0n) return;
  }
}
